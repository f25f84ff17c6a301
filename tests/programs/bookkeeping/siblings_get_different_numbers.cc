// Tasks that each take xalloc indices, or are the first to use a kind of facet, do not conflict, and no two get one number.

#include <tine/tine.h>

#include <cassert>
#include <locale>
#include <set>
#include <sstream>
#include <vector>

template <int>
struct Facet : std::locale::facet {
  static inline std::locale::id id;
};

std::vector<int> taken[6];

void Take(size_t i) {
  for (size_t n = 0; n <= i; ++n) taken[i].push_back(std::ios_base::xalloc());
}

int main() {
  tine::Group group = tine::fork_each(3, [](size_t i) {
    Take(i);
    if (i == 1) tine::parallel_for(2, [](size_t k) { Take(3 + k); });
  });
  Take(5);
  assert(group.join_all().empty());
  std::set<int> all;
  for (const auto& some : taken) all.insert(some.begin(), some.end());
  assert(all.size() == 21 && *all.begin() >= 0 && *all.rbegin() < 100);
  std::ostringstream stream;
  for (const int index : all) stream.iword(index) = index;
  for (const int index : all) assert(stream.iword(index) == index);

  tine::parallel_for(2, [](size_t) { std::ios_base::xalloc(); }, {.keep = tine::only()});

  std::locale made[3];
  tine::parallel_for(
      3, [&](size_t i) { made[i] = i == 0 ? std::locale(made[i], new Facet<0>) : std::locale(made[i], new Facet<1>); });
  assert(std::has_facet<Facet<0>>(made[0]) && std::has_facet<Facet<1>>(made[1]) && std::has_facet<Facet<1>>(made[2]));
  const std::locale both(made[0], new Facet<1>);
  assert(std::has_facet<Facet<0>>(both) && std::has_facet<Facet<1>>(both));
}
