#include "execute/task/inline_reducers.h"

#include <bit>

namespace tine {
namespace {

constexpr std::uint64_t kMostPlaceBytes = 16 << 10;

Bytes IdentityOf(const Reducer& reducer) {
  Bytes elements(reducer.place.size());
  reducer.FillWithIdentity(elements);
  return elements;
}

Address AddressOf(const ResultLine& line) { return StartOf(line.block) + line.line.offset; }

// What a child that wrote those lines left in the reducer's place.
Bytes ContributionTo(const Reducer& reducer, std::span<const ResultLine> lines) {
  Bytes elements = IdentityOf(reducer);
  const RangeSet place{{reducer.place}};
  for (const ResultLine& each : lines) {
    const Address address = AddressOf(each);
    for (std::uint64_t rest = (each.line.stored | each.line.changed) & place.InLine(address); rest != 0;
         rest &= rest - 1) {
      elements[address + std::countr_zero(rest) - reducer.place.begin] = each.line.bytes[std::countr_zero(rest)];
    }
  }
  return elements;
}

}  // namespace

bool InlineReducers::are_small() const {
  std::uint64_t size_bytes = 0;
  for (const Range& place : places_.ranges) size_bytes += place.size();
  return size_bytes <= kMostPlaceBytes;
}

Result<bool> InlineReducers::ShowIdentities(UndoLog& log) const {
  for (const Reducer& reducer : reducers_) {
    const auto fill = [&](Address /*at*/, MutableByteView elements) { reducer.FillWithIdentity(elements); };
    if (!TRY(log.Store(reducer.place, fill))) return false;
  }
  return true;
}

std::vector<ResultLine> InlineReducers::WithoutContributions(std::span<const ResultLine> lines) const {
  std::vector<ResultLine> rest;
  for (ResultLine each : lines) {
    const std::uint64_t others = ~places_.InLine(AddressOf(each));
    each.line.stored &= others;
    each.line.changed &= others;
    if ((each.line.stored | each.line.changed) != 0) rest.push_back(each);
  }
  return rest;
}

Result<bool> InlineReducers::Combine(std::span<const ResultLine> lines, UndoLog& log) const {
  for (const Reducer& reducer : reducers_) {
    const Bytes childs = ContributionTo(reducer, lines);
    const auto combine = [&](Address at, MutableByteView elements) {
      reducer.Combine(elements, ByteView(childs).subspan(at - reducer.place.begin, elements.size()));
    };
    if (!TRY(log.Store(reducer.place, combine))) return false;
  }
  return true;
}

}  // namespace tine
