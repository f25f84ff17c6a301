// Built with -fno-access-control: it reads the insides of libstdc++'s streams.
#include "toolchain/guest/stream_formats.h"

#include <algorithm>
#include <cstddef>
#include <istream>
#include <optional>
#include <utility>

#include "toolchain/guest/gate.h"
#include "toolchain/guest/image.h"
#include "toolchain/guest/stream_parts.h"
#include "toolchain/guest/task.h"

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

// Every ios_base, and when it was made. Each entry is an abi::StreamRecord's words.
constinit Lazy<PrivateMap<Address, Moment>> streams;

std::uint64_t& WordAt(Address address) { return *reinterpret_cast<std::uint64_t*>(address); }

// Where each word is. One that the stream lacks has an empty range.
std::array<Range, 6> PlacesOf(const StreamFormat& format) {
  const auto word = [](Address begin) { return Range{begin, begin + kWordBytes}; };
  std::array<Range, 6> places;
  std::ranges::transform(kWordOffsets, places.begin(), [&](std::size_t at) { return word(format.stream + at); });
  if (format.input != 0) places.back() = word(format.input + sizeof(void*));
  return places;
}

StreamFormat FormatOf(Address stream, Address input) {
  StreamFormat format = {.stream = stream, .input = input};
  std::ranges::transform(PlacesOf(format), format.words.begin(),
                         [](Range place) { return place.empty() ? 0 : WordAt(place.begin); });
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

bool WasDestroyed(Address stream) { return task.destroyed_streams.made() && task.destroyed_streams->contains(stream); }

// Returns when it was made. Its entry is wiped, so that the freed memory cannot pass for its record.
std::optional<Moment> Forget(Address stream) {
  const auto entry = streams->extract(stream);
  if (!entry) return std::nullopt;
  volatile Moment& made = entry.mapped();
  const Moment moment = made;
  made = Moment{};
  return moment;
}

void OnDestroyed(Address stream) {
  NoteLibraryUse(stream);
  const std::optional<Moment> made = Forget(stream);
  if (made && !task.is_root() && task.origin->keeps_heap && *made < task.origin->moment) {
    task.destroyed_streams->insert(stream);
  }
}

// Where one was destroyed, and no other made, the bytes are the program's again.
bool IsSound(Address stream) {
  return WasDestroyed(stream) ? streams->contains(stream) : Constants().Contains(WordAt(stream));
}

constexpr ClaimKind kFormat = {.is_sound = IsSound, .forget = [](Address stream) { Forget(stream); }};

}  // namespace

PrivateVector<StreamFormat> RemoveFormats(RangeSet& kept, Claims& claims) {
  PrivateVector<StreamFormat> formats;
  if (!streams.made()) return formats;
  for (const auto& [stream, made] : *streams) {
    if (!kept.Overlaps({stream + kFirst, stream + kFirst + 1}) || !NeedsWatching(stream)) continue;
    StreamFormat format = FormatOf(stream, IstreamOf(reinterpret_cast<const std::ios_base*>(stream)));
    format.record = {AddressOf(&stream), {stream, std::to_underlying(made)}};
    if (claims.Add(kFormat, stream, PlacesOf(format), std::array{stream, format.input}, kept))
      formats.push_back(format);
  }
  return formats;
}

PrivateVector<FormatChange> ChangedFormats(std::span<const StreamFormat> at_fork, Moment forked) {
  PrivateVector<FormatChange> changes;
  if (!streams.made()) return changes;
  for (const StreamFormat& before : at_fork) {
    if (!streams->contains(before.stream) && !WasDestroyed(before.stream)) continue;  // Its claim was refuted.
    const bool exists = ExistsSince(before.stream, forked);
    FormatChange change = {FormatOf(before.stream, before.input),
                           exists ? FormatChange::kChanged : FormatChange::kDestroyed, 0};
    for (std::size_t i = 0; i < before.words.size(); ++i) {
      if (!exists || change.format.words[i] != before.words[i]) change.changed_words |= 1U << i;
    }
    if (change.changed_words != 0) changes.push_back(change);
  }
  if (task.destroyed_streams.made()) {
    for (const Address stream : *task.destroyed_streams) {
      if (std::ranges::binary_search(at_fork, stream, {}, &StreamFormat::stream)) continue;
      changes.push_back({{.stream = stream}, FormatChange::kDestroyed, 0});
    }
  }
  for (const auto& [stream, made] : *streams) {
    if (made > forked && task.Keeps(stream) && NeedsWatching(stream)) {
      changes.push_back({{.stream = stream}, FormatChange::kMade, 0});
    }
  }
  return changes;
}

void AdoptFormat(const FormatChange& change, std::span<const StreamFormat> at_fork, Moment forked) {
  const Address stream = change.format.stream;
  if (change.kind == FormatChange::kMade) {
    (*streams)[stream] = NextMoment();
    return;
  }
  if (!ExistsSince(stream, forked)) return;
  const auto places = PlacesOf(change.format);
  const auto before = std::ranges::lower_bound(at_fork, stream, {}, &StreamFormat::stream);
  for (std::size_t i = 0; i < places.size(); ++i) {
    if ((change.changed_words >> i & 1) == 0 || places[i].empty()) continue;
    std::uint64_t& word = WordAt(places[i].begin);
    const std::uint64_t childs = change.format.words[i];
    word = change.kind == FormatChange::kChanged ? abi::CombineFormat(before->words[i], word, childs) : childs;
  }
  if (change.kind == FormatChange::kDestroyed) OnDestroyed(stream);
}

void ListLateWrites(const FormatChange& change, std::span<const StreamFormat> at_fork,
                    PrivateVector<abi::LateWrite>& writes) {
  using enum abi::LateWrite::Kind;
  if (change.changed_words == 0) return;
  const StreamFormat& before = *std::ranges::lower_bound(at_fork, change.format.stream, {}, &StreamFormat::stream);
  const bool is_destroyed = change.kind == FormatChange::kDestroyed;
  const auto places = PlacesOf(change.format);
  for (std::size_t i = 0; i < places.size(); ++i) {
    if ((change.changed_words >> i & 1) == 0 || places[i].empty()) continue;
    writes.push_back(
        {is_destroyed ? kReplace : kCombine, places[i], before.record, before.words[i], change.format.words[i]});
  }
  if (is_destroyed) writes.push_back({.kind = kEnd, .record = before.record});
}

extern "C" {

// ios_base's constructor and destructor.
void __real__ZNSt8ios_baseC2Ev(std::ios_base* stream);
void __wrap__ZNSt8ios_baseC2Ev(std::ios_base* stream) {
  __real__ZNSt8ios_baseC2Ev(stream);
  NoteLibraryUse(AddressOf(stream));
  if (!LibraryData().Contains(AddressOf(stream))) (*streams)[AddressOf(stream)] = NextMoment();
}

void __real__ZNSt8ios_baseD2Ev(std::ios_base* stream);
void __wrap__ZNSt8ios_baseD2Ev(std::ios_base* stream) {
  OnDestroyed(AddressOf(stream));
  __real__ZNSt8ios_baseD2Ev(stream);
}

}  // extern "C"
}  // namespace tine::guest
