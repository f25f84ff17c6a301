"""A `cost` only orders the work: children that are never joined cannot starve one that is."""

JOINS_THE_CHEAPEST = r"""
#include <tine/tine.h>
double Milliseconds(std::size_t depth) { return 100 + depth / 50.0; }
int main() {
  tine::Group searches = tine::fork_each(5000, [](std::size_t depth) {
    const auto end = tine::io::now() + std::chrono::duration<double, std::milli>(Milliseconds(depth));
    while (tine::io::now() < end) {}
  }, {.cost = Milliseconds});
  searches.join_next();
}
"""


def test_a_join_does_not_wait_for_costlier_siblings(tine, compile_program):
    tine.check("run", "--slots", 2, "--timeout", 15, compile_program(JOINS_THE_CHEAPEST))
