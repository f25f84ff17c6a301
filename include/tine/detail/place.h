// Turns the places that tine::only and the reducers are given into addresses. Not part of the API.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <iterator>
#include <memory>
#include <span>
#include <stdexcept>
#include <tuple>
#include <type_traits>
#include <utility>

namespace tine::detail {

struct Bytes {
  std::uintptr_t address = 0;
  std::size_t size = 0;
  // If they are the elements of a container, which is a range that owns them: that, and where it has them now.
  void* container = nullptr;
  Bytes (*find_again)(void* container) = nullptr;
};

// As std::is_trivially_copyable, but it lets in std::pair and std::tuple, which fail that only for their assignment.
template <class T>
concept PlainData = std::is_trivially_copyable_v<T> ||
                    (std::is_trivially_copy_constructible_v<T> && std::is_trivially_destructible_v<T>);

template <class P>
auto ElementsOf(P& place) {
  if constexpr (std::ranges::contiguous_range<P&>) {
    return std::span(std::ranges::data(place), std::ranges::size(place));
  } else {
    return std::span(std::addressof(place), 1);
  }
}

template <class P>
using ElementOf = typename decltype(ElementsOf(std::declval<P&>()))::value_type;

template <class T>
inline constexpr bool kIsTupleOfValues = false;
template <class... Members>
inline constexpr bool kIsTupleOfValues<std::tuple<Members...>> = (!std::is_reference_v<Members> && ...);
template <class First, class Second>
inline constexpr bool kIsTupleOfValues<std::pair<First, Second>> = kIsTupleOfValues<std::tuple<First, Second>>;

// Not a handle, such as a view, a matrix's column or the result of std::tie. What is written through one lies
// elsewhere. A class with an assignment of its own is taken for one, unless it can exist without being given anything.
template <class T>
concept HoldsItsValue = !std::ranges::enable_view<T> && (std::is_trivially_copyable_v<T> || std::is_aggregate_v<T> ||
                                                         std::is_default_constructible_v<T> || kIsTupleOfValues<T>);

// A temporary is not a place, unless it is a contiguous view of one.
template <class P>
concept Place =
    PlainData<ElementOf<P>> &&
    ((std::ranges::contiguous_range<P&> && (std::is_lvalue_reference_v<P> || std::ranges::borrowed_range<P>)) ||
     (std::is_lvalue_reference_v<P> && HoldsItsValue<std::remove_cvref_t<P>>));

template <class P>
Bytes BytesOf(P& place) {
  const auto elements = ElementsOf(place);
  Bytes bytes = {reinterpret_cast<std::uintptr_t>(elements.data()), elements.size_bytes()};
  if constexpr (std::ranges::contiguous_range<P&> && !PlainData<P> && !std::ranges::borrowed_range<P>) {
    bytes.container = const_cast<std::remove_const_t<P>*>(std::addressof(place));
    bytes.find_again = [](void* container) { return BytesOf(*static_cast<P*>(container)); };
  }
  return bytes;
}

// A range that holds its elements within itself, such as a queue of fixed capacity, is also an object with other
// members. All of it is kept.
template <class P>
Bytes KeptBytesOf(P& place) {
  const Bytes elements = BytesOf(place);
  const Bytes object = {reinterpret_cast<std::uintptr_t>(std::addressof(place)), sizeof(P)};
  if constexpr (std::ranges::forward_range<P&> && !std::ranges::contiguous_range<P&>) {
    if constexpr (std::is_lvalue_reference_v<std::ranges::range_reference_t<P&>>) {
      for (auto& element : place) {
        if (reinterpret_cast<std::uintptr_t>(std::addressof(element)) - object.address < object.size) continue;
        throw std::invalid_argument(
            "tine: only(...) was given a range whose elements are neither contiguous nor within it; name what holds "
            "them");
      }
    }
  }
  return PlainData<P> && elements.address - object.address < object.size ? object : elements;
}

// What an element is made of, through arrays and enumerations.
template <class T>
struct Scalar : std::conditional_t<std::is_enum_v<T>, std::underlying_type<T>, std::type_identity<T>> {};
template <class T, std::size_t N>
struct Scalar<T[N]> : Scalar<T> {};
template <class T, std::size_t N>
struct Scalar<std::array<T, N>> : Scalar<T> {};

template <class P>
using ScalarOf = typename Scalar<ElementOf<P>>::type;

template <class P>
concept NumberPlace = Place<P> && std::is_arithmetic_v<ScalarOf<P>> && sizeof(ScalarOf<P>) <= 8;
template <class P>
concept IntegerPlace = NumberPlace<P> && std::is_integral_v<ScalarOf<P>>;

enum class Operation { kSum, kMin, kMax, kOr, kAnd, kXor };

struct Numbers {
  Bytes bytes;
  std::size_t width_bytes;
  bool is_signed;
  bool is_floating;
  bool is_bool;
};

template <class P>
Numbers NumbersOf(P& place) {
  using Number = ScalarOf<P>;
  return {BytesOf(place), sizeof(Number), std::is_signed_v<Number>, std::is_floating_point_v<Number>,
          std::is_same_v<Number, bool>};
}

}  // namespace tine::detail
