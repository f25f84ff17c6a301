#include "execute/command/kernel_messages.h"

#include <algorithm>
#include <csignal>
#include <cstring>

#include "abi/passed_names.h"
#include "base/glob.h"
#include "base/relative_name.h"
#include "execute/command/waveforms.h"

namespace tine {
namespace {

using abi::command::Ending;
using abi::command::Message;

constexpr std::size_t kMostSentences = 32;
constexpr std::size_t kMostSentenceBytes = 2000;
constexpr std::size_t kMostOutputNameBytes = 4096;
// Of all outputs' names, each with kBytesPerOutput more.
constexpr std::uint64_t kMostOutputListBytes = 64 << 20;
constexpr std::uint64_t kBytesPerOutput = 64;

// Removes it from the start of `bytes`.
template <class T>
std::optional<T> TakeFront(ByteView& bytes) {
  if (bytes.size() < sizeof(T)) return std::nullopt;
  T value;
  std::memcpy(&value, bytes.data(), sizeof value);
  bytes = bytes.subspan(sizeof value);
  return value;
}

bool AddSentence(std::vector<std::string>& sentences, ByteView text) {
  if (sentences.size() < kMostSentences) sentences.push_back(PrintableLine(text));
  return true;
}

bool AddObjection(std::vector<Objection>& objections, std::string_view text) {
  constexpr std::size_t kMostObjections = 1000;
  const std::size_t end = text.find('\n');
  if (end == std::string_view::npos || objections.size() == kMostObjections) return false;
  objections.push_back({std::string(text.substr(0, end)), PrintableLine(AsBytes(text.substr(end + 1)))});
  return true;
}

}  // namespace

std::string PrintableLine(ByteView text) {
  std::string line;
  for (const std::uint8_t byte : text.first(std::min(text.size(), kMostSentenceBytes))) {
    line += byte >= ' ' && byte < 0x7f ? std::string(1, static_cast<char>(byte)) : fmt::format("\\x{:02x}", byte);
  }
  return line;
}

KernelMessages::KernelMessages(const CommandSpec& spec, CommandHost& host, const CommandProcesses& processes,
                               SlotFiles& files)
    : spec_(spec), host_(host), processes_(processes), files_(files) {
  if (spec.from) outcome_.warnings = spec.from->state.warnings;
}

void KernelMessages::Reply(abi::command::Reply reply, PageExchange* exchange) {
  paused_at_.reset();
  stopped_with_.reset();
  exchange_ = exchange;
  processes_.Reply(reply);
}

Result<> KernelMessages::Take(Bytes& received) {
  ByteView left = received;
  while (!has_ended_) {
    ByteView rest = left;
    const auto message = TakeFront<Message>(rest);
    if (!message) break;
    const bool fits = message->payload_bytes <= Message::kMostPayloadBytes;
    if (fits && rest.size() < message->payload_bytes) break;
    if (fits && TRY(Obey(message->kind, rest.first(message->payload_bytes)))) {
      left = rest.subspan(message->payload_bytes);
    } else {
      FailKernel("sent a malformed message");
    }
  }
  received.erase(received.begin(), received.end() - std::ssize(left));
  return {};
}

void KernelMessages::FailKernel(std::string_view what_it_did) {
  has_ended_ = true;
  outputs_.clear();
  outcome_.ending = Ending::kFailed;
  outcome_.reason = fmt::format("the test's kernel {}; the command may have written over it", what_it_did);
}

Result<bool> KernelMessages::Obey(Message::Kind kind, ByteView payload) {
  using enum Message::Kind;
  switch (kind) {
    case kStdout:
    case kStderr:
      TRY(host_.AddText(kind == kStdout ? abi::Stream::kStdout : abi::Stream::kStderr, payload));
      return true;
    case kLoadImage:
      return Load(payload);
    case kWarning:
      return AddSentence(outcome_.warnings, payload);
    case kMissingFile:
      return AddSentence(outcome_.missing_files, payload);
    case kObjection:
      return AddObjection(outcome_.objections, AsText(payload));
    case kGivenBytes: {
      const auto size = TakeFront<std::uint64_t>(payload);
      for (const std::string& output : last_names_) outcome_.given_bytes[output] = size.value_or(0);
      return size.has_value();
    }
    case kOutput:
      return AddOutput(payload);
    case kPassedName:
      return AddPassedName(payload);
    case kEnd:
      return End(payload);
    case kHostRefused:
      return Fail(ErrorKind::kUnavailable,
                  "this host would not let a command {}; check its free memory, vm.max_map_count and its limit on "
                  "processes",
                  PrintableLine(payload));
    case kTrace:
      host_.Trace(PrintableLine(payload));
      return true;
    case kStorePiece:
    case kFetchPiece:
    case kForgetPieces:
      return UsePieces(kind, payload);
    case kPaused:
      exchange_ = nullptr;
      paused_at_ = TakeFront<std::uint64_t>(payload);
      return paused_at_.has_value();
    case kStopped:
      if (spec_.debugger == nullptr) return false;
      stopped_with_ = ToBytes(payload);
      return true;
    case kOwnPages: {
      const auto pages = TakeFront<abi::command::Pages>(payload);
      return pages && exchange_ != nullptr && exchange_->OnOwnPages(*pages);
    }
    case kExchange:
      return Exchange(payload);
  }
  return false;
}

Result<bool> KernelMessages::Load(ByteView payload) {
  const auto load = TakeFront<abi::command::LoadImage>(payload);
  if (!load || load->image >= spec_.images.size()) return false;
  ImageMemory& image = *spec_.images[load->image];
  if (load->offset > image.image_bytes() || load->size > image.image_bytes() - load->offset) return false;
  TRY(image.Load(load->offset, load->size, [&](std::uint64_t offset, MutableByteView bytes) {
    return host_.ReadImage(load->image, offset, bytes);
  }));
  processes_.Reply(abi::command::Reply::kGoOn);
  return true;
}

Result<bool> KernelMessages::UsePieces(Message::Kind kind, ByteView payload) {
  const auto offset = TakeFront<std::uint64_t>(payload);
  if (!offset) return false;
  if (kind == Message::Kind::kForgetPieces) return files_.ForgetFrom(*offset);
  if (!TRY(kind == Message::Kind::kStorePiece ? files_.Store(*offset) : files_.Fetch(*offset))) return false;
  processes_.Reply(abi::command::Reply::kGoOn);
  return true;
}

Result<bool> KernelMessages::Exchange(ByteView payload) {
  const auto space = TakeFront<abi::command::Space>(payload);
  if (!space || exchange_ == nullptr) return false;
  const std::optional<pid_t> process = processes_.Find(space->host_process);
  if (!process) return Fail(ErrorKind::kUnavailable, "a command's process ended while its pages were being moved");
  if (!TRY(exchange_->OnExchange(space->id, *process))) return false;
  processes_.Reply(abi::command::Reply::kGoOn);
  return true;
}

bool KernelMessages::AddOutput(ByteView payload) {
  const auto output = TakeFront<abi::command::Output>(payload);
  const std::string name(AsText(payload));
  if (!output || output->size > abi::command::kMostFileBytes ||
      output->offset > abi::command::kSharedFileBytes - output->size || name.size() > kMostOutputNameBytes ||
      !IsPlainRelativeName(name) || RivalIn(outputs_, name) != nullptr) {
    return false;
  }
  if (!linked_folders_) linked_folders_.emplace(linked_targets_, spec_.named_files);
  last_names_ = linked_folders_->OtherNamesOf(name);
  const auto matches = [&](const std::string& glob) { return MatchesGlob(glob, name); };
  if (!spec_.outputs || std::ranges::any_of(*spec_.outputs, matches)) last_names_.push_back(name);
  if (last_names_.empty() && (spec_.options & abi::command::kTellsOfTree) != 0 && !has_dropped_waveform_) {
    const std::optional<std::string> warning = WarnOfDroppedWaveform(name);
    has_dropped_waveform_ = warning && AddSentence(outcome_.warnings, AsBytes(*warning));
  }
  for (const std::string& one : last_names_) {
    if (has_ended_ || one.size() > kMostOutputNameBytes || RivalIn(outputs_, one) != nullptr) continue;
    outputs_.emplace(one, *output);
    CountName(one.size());
  }
  return true;
}

bool KernelMessages::AddPassedName(ByteView payload) {
  std::string_view rest = AsText(payload);
  const std::optional<abi::PassedName> name = abi::PassedName::TakeFrom(rest);
  if (!name || !rest.empty() || !IsPlainRelativeName(name->path.substr(1))) return false;
  if ((spec_.options & abi::command::kPassesFilesOn) != 0) {
    outcome_.passed_names += AsText(payload);
  } else if (name->kind == abi::PassedName::Kind::kLinkedFolder) {
    linked_targets_[fmt::format("{}/", name->path.substr(1))] = name->target.substr(1);
  } else if (name->kind == abi::PassedName::Kind::kMode) {
    for (const std::string& output : last_names_) outcome_.modes[output] = name->mode();
    return true;
  }
  CountName(payload.size());
  return true;
}

void KernelMessages::CountName(std::size_t size_bytes) {
  output_name_bytes_ += size_bytes + kBytesPerOutput;
  if (output_name_bytes_ > kMostOutputListBytes) {
    has_ended_ = true;
    outputs_.clear();
    outcome_.ending = Ending::kFailed;
    outcome_.reason = "the command left too many files to deliver; choose some with `outputs`";
  }
}

bool KernelMessages::End(ByteView payload) {
  const auto end = TakeFront<abi::command::End>(payload);
  if (!end) return false;
  const bool may_time_out = spec_.timeout || host_.WantsEnd() || spec_.stop_at_call == end->calls;
  const bool is_valid = (end->ending == Ending::kExited && end->status <= 255) ||
                        (end->ending == Ending::kSignalled && end->status > 0 && end->status < NSIG) ||
                        (end->status == 0 && (end->ending == Ending::kFailed || end->ending == Ending::kOutOfTicks ||
                                              (end->ending == Ending::kTimedOut && may_time_out)));
  const bool has_passed = end->ending == Ending::kExited && end->status == 0;
  if (!is_valid || has_passed != payload.empty()) return false;
  has_ended_ = true;
  outcome_.ending = end->ending;
  outcome_.status = static_cast<int>(end->status);
  outcome_.reason = PrintableLine(payload);
  outcome_.calls = end->calls;
  outcome_.ticks = end->ticks;
  outcome_.digest = end->digest;
  outcome_.has_met_chance = end->has_met_chance != 0;
  return true;
}

}  // namespace tine
