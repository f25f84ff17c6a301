#include "tools/debug/instant.h"

#include <algorithm>
#include <cstring>

namespace tine {
namespace {

constexpr std::size_t kRedZoneBytes = 128;
// A loop that counts no tick has its counter in a register, or at one end of its frame.
constexpr std::size_t kStackBytes = 64 << 10;
constexpr std::size_t kBytesAtFramePointer = 4 << 10;
// In an XSAVE area.
constexpr std::size_t kSseOffset = 160;
constexpr std::size_t kSseBytes = 256;

}  // namespace

Result<Sighting> Sighting::Of(Debuggee& debuggee, const Pause& pause) {
  const monitor::Registers& registers = debuggee.tracer().registers();
  Sighting sighting{.progress = TRY(debuggee.progress().Read()),
                    .address = registers[REG_RIP],
                    .comes_unasked = pause.why == Pause::Why::kFailure || pause.is_in_call()};
  Bytes state = TRY(debuggee.ReadSome(registers[REG_RSP], kStackBytes));
  if (state.size() >= sizeof(abi::Address)) std::memcpy(&sighting.top_of_stack, state.data(), sizeof(abi::Address));
  Append(state, TRY(debuggee.ReadSome(registers[REG_RSP] - kRedZoneBytes, kRedZoneBytes)));
  const std::uint64_t frame_bytes = static_cast<std::uint64_t>(registers[REG_RBP]) - registers[REG_RSP];
  if (frame_bytes > kStackBytes && frame_bytes < abi::kMostStackBytes)
    Append(state, TRY(debuggee.ReadSome(registers[REG_RBP] - kBytesAtFramePointer, kBytesAtFramePointer)));
  Append(state, BytesOf(registers).first(REG_RIP * sizeof(greg_t)));
  Append(state, ByteView(debuggee.tracer().vector_state().bytes).subspan(kSseOffset, kSseBytes));
  sighting.fingerprint = std::hash<std::string_view>()(AsText(state));
  // One store of a long loop is found far sooner by what it touches than by where it is.
  if (pause.why == Pause::Why::kWatch && !debuggee.watchpoints().need_steps()) {
    sighting.watch = debuggee.watchpoints().Find(pause.watched);
  }
  return sighting;
}

Stops Sighting::trigger() const {
  if (comes_unasked) return {};
  return watch ? Stops{.watches = {*watch}} : Stops{.breakpoints = {address}};
}

void Instant::Advance(const Sighting& next) {
  if (next.progress != progress()) {
    sightings.clear();
    std::erase_if(shortcuts, [&](const Shortcut& one) { return one.start.position.progress != next.progress; });
    for (Shortcut& shortcut : shortcuts) shortcut.sightings_passed = 0;
  }
  sightings.push_back(next);
}

void Instant::AddShortcut(PastTask::Start start, std::size_t sightings_passed) {
  if (shortcuts.size() == kMostShortcuts) shortcuts.erase(shortcuts.begin());
  shortcuts.emplace_back(std::move(start), sightings_passed);
}

Instant Instant::At(std::size_t index, std::size_t complete_from) const {
  const Sighting& last = sightings[index];
  Instant instant;
  auto shortcut = shortcuts.begin();
  for (std::size_t i = 0; i <= index; ++i) {
    for (; shortcut != shortcuts.end() && shortcut->sightings_passed == i; ++shortcut) {
      instant.AddShortcut(shortcut->start, instant.sightings.size());
    }
    const bool is_needed = i < complete_from ? sightings[i].progress == last.progress : sightings[i] == last;
    if (is_needed) instant.sightings.push_back(sightings[i]);
  }
  return instant;
}

}  // namespace tine
