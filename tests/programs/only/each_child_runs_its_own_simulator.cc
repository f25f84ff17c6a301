// Children and grandchildren grow, shrink and free one warmed-up model. The parent's copy and heap are untouched.

#include <tine/tine.h>
#include <unistd.h>

#include <cassert>
#include <map>
#include <memory>
#include <string>
#include <vector>

int main() {
  auto model = std::make_unique<std::map<int, std::string>>();
  for (int i = 0; i < 100; ++i) (*model)[i] = std::string(50, 'm');
  std::vector<size_t> sizes(30);
  auto group = tine::fork_each(30,
                               [&](size_t i) {
                                 model->erase(i);
                                 tine::fork([&] {
                                   for (size_t k = 0; k < i; ++k) (*model)[1000 + k] = std::string(500, 'c');
                                 }).join();
                                 sizes[i] = model->size();
                                 model.reset();
                               },
                               {.keep = tine::only(sizes)});
  const std::vector<std::string> meanwhile(100, std::string(500, 'p'));
  assert(group.join_all().empty());
  const std::vector<std::string> afterwards(200, std::string(50, 'q'));
  for (size_t i = 0; i < 30; ++i)
    assert(sizes[i] == 99 + i && model->at(i) == std::string(50, 'm') && meanwhile[i][499] == 'p');
}
