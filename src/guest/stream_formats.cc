// Built with -fno-access-control: it reads the insides of libstdc++'s streams.
#include "guest/stream_formats.h"

#include <algorithm>
#include <cstddef>
#include <ios>

#include "guest/gate.h"
#include "guest/image.h"
#include "guest/task.h"

// Weak, so that they draw nothing into a program.
[[gnu::weak]] extern const void* const string_buffer_vtable[] asm(
    "_ZTVNSt7__cxx1115basic_stringbufIcSt11char_traitsIcESaIcEEE");
[[gnu::weak]] extern const void* const wide_string_buffer_vtable[] asm(
    "_ZTVNSt7__cxx1115basic_stringbufIwSt11char_traitsIwESaIwEEE");

namespace tine::guest {
namespace {

constexpr std::size_t kWordBytes = sizeof(std::uint64_t);
constexpr std::size_t kFirst = offsetof(std::ios, _M_precision);
constexpr std::array kWordOffsets = {kFirst, kFirst + kWordBytes, kFirst + 2 * kWordBytes, kFirst + 3 * kWordBytes,
                                     offsetof(std::ios, _M_fill)};
static_assert(offsetof(std::ios, _M_callbacks) == kFirst + 4 * kWordBytes);
static_assert(offsetof(std::wios, _M_streambuf) == kWordOffsets.back() + kWordBytes);

// Every ios_base, and when it was made.
constinit Lazy<PrivateMap<Address, Moment>> streams;

std::uint64_t& WordAt(Address address) { return *reinterpret_cast<std::uint64_t*>(address); }

StreamFormat FormatOf(Address stream) {
  StreamFormat format = {.stream = stream};
  std::ranges::transform(kWordOffsets, format.words.begin(), [&](std::size_t at) { return WordAt(stream + at); });
  return format;
}

// A program may have very many string streams, and to use one is to change its buffer, which conflicts anyway.
bool NeedsWatching(Address stream) {
  if (!Constants().Contains(WordAt(stream))) return false;  // Its memory was reused, with no destructor.
  const Address buffer = WordAt(stream + offsetof(std::ios, _M_streambuf));
  constexpr std::size_t kNearBytes = 256;  // A string stream's buffer lies just before its ios_base.
  if (buffer >= stream || stream - buffer > kNearBytes) return true;
  const Address vtable = WordAt(buffer) - 2 * sizeof(void*);
  return vtable != AddressOf(string_buffer_vtable) && vtable != AddressOf(wide_string_buffer_vtable);
}

bool ExistsSince(Address stream, Moment forked) {
  const auto entry = streams->find(stream);
  return entry != streams->end() && entry->second < forked;
}

}  // namespace

PrivateVector<StreamFormat> RemoveFormats(RangeSet& kept) {
  PrivateVector<StreamFormat> formats;
  if (!streams.made()) return formats;
  for (const auto& [stream, made] : *streams) {
    if (!kept.Overlaps({stream + kFirst, stream + kFirst + 1}) || !NeedsWatching(stream)) continue;
    formats.push_back(FormatOf(stream));
    for (const std::size_t at : kWordOffsets) kept.Remove({stream + at, stream + at + kWordBytes});
  }
  return formats;
}

PrivateVector<FormatChange> ChangedFormats(std::span<const StreamFormat> at_fork, Moment forked) {
  PrivateVector<FormatChange> changes;
  if (!streams.made()) return changes;
  for (const StreamFormat& before : at_fork) {
    const bool exists = ExistsSince(before.stream, forked);
    FormatChange change = {FormatOf(before.stream), exists ? FormatChange::kChanged : FormatChange::kDestroyed, 0};
    for (std::size_t i = 0; i < kWordOffsets.size(); ++i) {
      if (!exists || change.format.words[i] != before.words[i]) change.changed_words |= 1U << i;
    }
    if (change.changed_words != 0) changes.push_back(change);
  }
  for (const auto& [stream, made] : *streams) {
    if (made > forked && task.Keeps(stream) && NeedsWatching(stream)) {
      changes.push_back({{.stream = stream}, FormatChange::kMade, 0});
    }
  }
  return changes;
}

void AdoptFormat(const FormatChange& change, Moment forked) {
  const Address stream = change.format.stream;
  if (change.kind == FormatChange::kMade) {
    (*streams)[stream] = NextMoment();
    return;
  }
  if (!ExistsSince(stream, forked)) return;
  for (std::size_t i = 0; i < kWordOffsets.size(); ++i) {
    if ((change.changed_words >> i & 1) != 0) WordAt(stream + kWordOffsets[i]) = change.format.words[i];
  }
  if (change.kind == FormatChange::kDestroyed) streams->erase(stream);
}

extern "C" {

// ios_base's constructor and destructor.
void __real__ZNSt8ios_baseC2Ev(std::ios_base* stream);
void __wrap__ZNSt8ios_baseC2Ev(std::ios_base* stream) {
  __real__ZNSt8ios_baseC2Ev(stream);
  if (!LibraryData().Contains(AddressOf(stream))) (*streams)[AddressOf(stream)] = NextMoment();
}

void __real__ZNSt8ios_baseD2Ev(std::ios_base* stream);
void __wrap__ZNSt8ios_baseD2Ev(std::ios_base* stream) {
  streams->erase(AddressOf(stream));
  __real__ZNSt8ios_baseD2Ev(stream);
}

}  // extern "C"
}  // namespace tine::guest
