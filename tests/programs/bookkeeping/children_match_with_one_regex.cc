// Tasks may all match with one regex_t, whoever compiled it.

#include <regex.h>
#include <tine/tine.h>

#include <cassert>
#include <string>

regex_t regex;

void Match(size_t i) {
  const std::string name = "Test_" + std::string(i + 1, 'a' + i);
  regmatch_t groups[2];
  for (int turn = 0; turn < 3; ++turn) {
    assert(regexec(&regex, (name + "=7").c_str(), 2, groups, 0) == 0 && size_t(groups[1].rm_eo) == name.size());
    assert(regexec(&regex, name.c_str(), 0, nullptr, 0) == REG_NOMATCH);
  }
}

int main() {
  tine::fork([] { assert(regcomp(&regex, "^(test_[a-z]+)=[0-9]$", REG_EXTENDED | REG_ICASE) == 0); }).join();
  tine::Group group = tine::fork_each(4, [](size_t i) {
    Match(i);
    tine::parallel_for(2, Match);
    Match(i + 4);
  });
  Match(9);
  assert(group.join_all().empty());
  Match(10);

  tine::fork([] {
    Match(0);
    regfree(&regex);
    assert(regcomp(&regex, "^other$", REG_NOSUB) == 0 && regexec(&regex, "other", 0, nullptr, 0) == 0);
  }).join();
  tine::parallel_for(2,
                     [](size_t i) { assert(regexec(&regex, i == 0 ? "other" : "Test_a=7", 0, nullptr, 0) == int(i)); });
  regfree(&regex);
}
