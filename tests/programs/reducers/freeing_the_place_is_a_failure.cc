// Counts never go to a buffer that has been freed: the task that frees a reducer's place fails.
//
// each: child grandchild only realloc member parent other_child
// failure: reducer's place at 0x\w+ was freed

#include <tine/tine.h>

#include <cstdlib>
#include <memory>
#include <string>
#include <vector>

struct Model {
  long cycles, hits[4];
};

int main(int, char** argv) {
  const std::string who = argv[1];
  std::vector<long> bins(4);
  auto model = std::make_unique<Model>();
  long* counts = static_cast<long*>(calloc(4, sizeof(long)));
  const auto grow = [&] { bins.resize(10); };
  tine::Group group =
      tine::fork_each(4,
                      [&](size_t i) {
                        if (i == 2 && (who == "child" || who == "only")) grow();
                        if (i == 2 && who == "grandchild") tine::fork(grow).join();
                        if (i == 2 && who == "realloc") counts = static_cast<long*>(realloc(counts, 1000));
                        if (i == 2 && who == "member") model = std::make_unique<Model>();
                        ++bins[i], ++counts[i], ++model->hits[i];
                      },
                      {.keep = who == "only" ? tine::only() : tine::everything(),
                       .reduce = {tine::sum(bins), tine::sum(std::span(counts, 4)), tine::sum(model->hits)}});
  if (who == "parent") grow();
  if (who == "other_child") tine::fork([&] { model = std::make_unique<Model>(); }).join();
  for (size_t i = 0; i < group.size(); ++i) group.join_next();
}
