// Freeing a block twice, or something that is not one, fails the task that did it.

#include <tine/tine.h>

#include <cassert>
#include <cstdlib>
#include <string_view>

void Free(void* volatile pointer) { std::free(pointer); }

int main() {
  char* inherited = static_cast<char*>(std::malloc(100));
  const auto failures = tine::fork_each(5, [&](size_t i) {
                          char* own = static_cast<char*>(std::malloc(i == 0 ? 100 : 1 << 20));
                          void* const wrong[] = {own, own, inherited, inherited + 16, &own};
                          Free(own);
                          Free(inherited);
                          Free(wrong[i]);
                        }).join_all();
  assert(failures.size() == 5);
  for (const auto& failure : failures) assert(std::string_view(failure.what()).starts_with("invalid or double free"));
  Free(inherited);
}
