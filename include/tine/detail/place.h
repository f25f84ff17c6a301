// Turns the places that tine::only and the reducers are given into addresses. Not part of the API.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <iterator>
#include <memory>
#include <span>
#include <type_traits>

namespace tine::detail {

struct Bytes {
  std::uintptr_t address = 0;
  std::size_t size = 0;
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

// A temporary is not a place, unless it is a view of one.
template <class P>
concept Place = (std::is_lvalue_reference_v<P> || std::ranges::borrowed_range<P>) && PlainData<ElementOf<P>>;

template <class P>
Bytes BytesOf(P& place) {
  const auto elements = ElementsOf(place);
  return {reinterpret_cast<std::uintptr_t>(elements.data()), elements.size_bytes()};
}

// A range that holds its elements within itself, such as a queue of fixed capacity, is also an object with other
// members. All of it is kept.
template <class P>
Bytes KeptBytesOf(P& place) {
  const Bytes elements = BytesOf(place);
  const Bytes object = {reinterpret_cast<std::uintptr_t>(std::addressof(place)), sizeof(P)};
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
