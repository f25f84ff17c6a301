// What is written through a handle lies elsewhere, so only() refuses one: as it compiles, or else at the call.

#include <tine/tine.h>

#include <cassert>
#include <deque>
#include <list>
#include <ranges>
#include <tuple>

template <class P>
constexpr bool kIsPlace = requires(P place) { tine::only(static_cast<P>(place)); };

// As a column of a matrix: assigning to it assigns its elements.
struct Column {
  explicit Column(double* first) : first(first) {}
  Column(const Column&) = default;
  Column& operator=(const Column& other) { return *first = *other.first, *this; }
  double* first;
};

struct Slice {
  std::list<int>::iterator first, last;
  auto begin() const { return first; }
  auto end() const { return last; }
};

struct Totals {
  std::pair<int, int> span;
};

std::deque<int> errors(8);
std::vector<int> counts(8);
using Front = decltype(errors | std::views::take(4));
using Backwards = decltype(counts | std::views::reverse);
static_assert(!kIsPlace<Front> && !kIsPlace<Front&> && !kIsPlace<Backwards> && !kIsPlace<const Backwards&>);
static_assert(!kIsPlace<Column&> && !kIsPlace<std::tuple<int&, int&>&>);
static_assert(kIsPlace<decltype(counts | std::views::take(4))> && kIsPlace<std::pair<int, int>&> && kIsPlace<Totals&>);

int main() {
  std::list<int> numbers(3);
  Slice slice = {numbers.begin(), numbers.end()};
  try {
    tine::only(slice);
    assert(false);
  } catch (const std::invalid_argument&) {
  }
}
