#include "data/workspace/reducer.h"

#include <cmath>
#include <cstring>
#include <limits>
#include <utility>

namespace tine {
namespace {

using abi::Element;
using abi::ReduceOp;

// Calls `visit` with a zero of the element's type.
auto WithType(Element element, auto visit) {
  switch (element) {
    case Element::kU8:
      return visit(std::uint8_t{});
    case Element::kU16:
      return visit(std::uint16_t{});
    case Element::kU32:
      return visit(std::uint32_t{});
    case Element::kU64:
      return visit(std::uint64_t{});
    case Element::kI8:
      return visit(std::int8_t{});
    case Element::kI16:
      return visit(std::int16_t{});
    case Element::kI32:
      return visit(std::int32_t{});
    case Element::kI64:
      return visit(std::int64_t{});
    case Element::kF32:
      return visit(float{});
    case Element::kF64:
      return visit(double{});
  }
  std::unreachable();
}

template <class T>
void CombineWith(MutableByteView parent, ByteView child, auto op) {
  for (std::size_t at = 0; at < parent.size(); at += sizeof(T)) {
    T a;
    T b;
    std::memcpy(&a, &parent[at], sizeof a);
    std::memcpy(&b, &child[at], sizeof b);
    a = static_cast<T>(op(a, b));
    std::memcpy(&parent[at], &a, sizeof a);
  }
}

template <std::integral T>
void CombineAs(ReduceOp op, MutableByteView parent, ByteView child) {
  switch (op) {
    case ReduceOp::kSum:
      return CombineWith<std::make_unsigned_t<T>>(parent, child, std::plus());
    case ReduceOp::kMin:
      return CombineWith<T>(parent, child, std::ranges::min);
    case ReduceOp::kMax:
      return CombineWith<T>(parent, child, std::ranges::max);
    case ReduceOp::kOr:
      return CombineWith<T>(parent, child, std::bit_or());
    case ReduceOp::kAnd:
      return CombineWith<T>(parent, child, std::bit_and());
    case ReduceOp::kXor:
      return CombineWith<T>(parent, child, std::bit_xor());
  }
}

// Which of two NaNs an addition returns depends on the order in which our compiler put its operands.
template <std::floating_point T>
void CombineAs(ReduceOp /*op*/, MutableByteView parent, ByteView child) {
  CombineWith<T>(parent, child,
                 [](T a, T b) { return std::isnan(a + b) ? std::numeric_limits<T>::quiet_NaN() : a + b; });
}

}  // namespace

std::size_t Reducer::element_bytes() const {
  return WithType(element, [](auto zero) { return sizeof zero; });
}

bool Reducer::Valid() const {
  return op <= ReduceOp::kLast && element <= Element::kLast && place.Valid() &&
         (place.begin | place.end) % element_bytes() == 0 && (op == ReduceOp::kSum || !is_floating());
}

void Reducer::FillWithIdentity(MutableByteView elements) const {
  WithType(element, [&]<class T>(T identity) {
    if (op == ReduceOp::kMin) identity = std::numeric_limits<T>::max();
    if (op == ReduceOp::kMax) identity = std::numeric_limits<T>::min();
    if (op == ReduceOp::kAnd) identity = static_cast<T>(-1);
    for (std::size_t at = 0; at < elements.size(); at += sizeof(T)) std::memcpy(&elements[at], &identity, sizeof(T));
  });
}

void Reducer::Combine(MutableByteView parent, ByteView child) const {
  WithType(element, [&]<class T>(T) { CombineAs<T>(op, parent, child); });
}

RangeSet PlacesOf(std::span<const Reducer> reducers) {
  RangeSet places;
  for (const Reducer& reducer : reducers) places.ranges.push_back(reducer.place);
  return places;
}

}  // namespace tine
