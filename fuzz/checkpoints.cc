// A task of any moves gives the same bytes without checkpoints, with them, and from any one of them. And a checkpoint
// whose hashes are right and whose contents are anything does the node no harm.

#include "choices.h"
#include "execute/sandbox/processor_state.h"
#include "execute/task/testing/scripted_task.h"
#include "target.h"

namespace tine::fuzz {
namespace {

constexpr std::size_t kMostSteps = 40;
constexpr std::size_t kBlocks = 4;
constexpr std::size_t kScatteredBlocks = 80;  // Enough to overflow a small window, and to be mapped as private.

Range AnyBlock(Choices& choices) { return RangeOf(BlockOf(Script::kKept.begin) + choices.Below(kBlocks)); }
Address AnyAddress(Choices& choices) { return AnyBlock(choices).begin + choices.Below(256) * 257; }

void AddFileStep(Choices& choices, Script& script) {
  using enum abi::Call;
  constexpr std::array kCalls = {kWriteFile, kWriteFile, kReadFile, kResizeFile, kRemoveFile};
  constexpr std::array kNames = {"a", "b", "/tmp/c"};
  const abi::Call call = choices.OneOf(kCalls);
  const char* name = choices.OneOf(kNames);
  const std::uint64_t offset = choices.Below(256) * 3000;
  script.AccessFile(call, name, offset, {AnyAddress(choices), choices.Below(256) * 3000});
}

void AddStep(Choices& choices, Script& script) {
  using enum abi::Call;
  const Address address = AnyAddress(choices);
  const Address page = address / kPageBytes * kPageBytes;
  const std::uint64_t number = choices.Below(256);
  switch (choices.Below(16)) {
    case 0:
      return script.CallWithOne(kDiscard, RangeOf(BlockOf(address)));
    case 1:
      return script.Call(kStoreZeros, {RangeOf(BlockOf(address)).begin, RangeOf(BlockOf(address)).end});
    case 2:
      return script.CallWithOne(number % 2 == 0 ? kHasStored : kFree, {address, address + number + 1});
    case 3:
      return script.CallWithOne(kProtect, {page, page + kPageBytes * (1 + number / 32)}, number % 3);
    case 4:
      if (number < 32) return script.Call(kWarn, {address, number});
      return script.Call(kWriteText, {number % 2, address, number * 16});
    case 5:
    case 6:
      return AddFileStep(choices, script);
    case 7:
      for (std::size_t i = 0; i < kScatteredBlocks; ++i) script.Store(address + i * kBlockBytes, number);
      return;
    case 8:
    case 9:
    case 10:
      for (std::size_t i = 0; i <= number % 3; ++i) script.Checkpoint();
      return;
    default:
      return script.Store(address, number / 4, /*marked=*/number % 4 != 0);
  }
}

Hash Keep(WholeCheckpoint& checkpoint, ByteView bytes) {
  return checkpoint.blobs.insert_or_assign(HashBytes(bytes), ToBytes(bytes)).first->first;
}

// Changes its tables, or one of the blobs that they name, and makes all hashes right again.
void Forge(WholeCheckpoint& checkpoint, Choices& choices) {
  Bytes tables = ToBytes(checkpoint.head.contents.bytes);
  for (int level = 0; level < 3; ++level) {
    const Bytes hashes = std::exchange(tables, {});
    Decoder list(hashes);
    for (Hash hash; list.Get(hash);) Append(tables, checkpoint.blobs.at(hash));
  }
  const auto [hash, blob] =
      *std::next(checkpoint.blobs.begin(), static_cast<int>(choices.Below(checkpoint.blobs.size())));
  if (const auto named = std::ranges::search(tables, hash.bytes); !named.empty() && choices.OneIn(3)) {
    std::ranges::copy(Keep(checkpoint, choices.Damage(blob)).bytes, named.begin());
  } else {
    // Other registers would only make it another program, which may well loop for ever.
    const std::size_t kept = sizeof(Hash) + sizeof(ProcessorState);
    const Bytes rest = choices.Damage(ToBytes(ByteView(tables).subspan(kept)));
    tables.resize(kept);
    Append(tables, rest);
  }
  std::vector<std::uint8_t> parts;
  for (std::size_t at = 0; at < tables.size(); at += kMaxBlobBytes) {
    Append(parts, Keep(checkpoint, ByteView(tables).subspan(at, std::min(kMaxBlobBytes, tables.size() - at))).bytes);
  }
  checkpoint.head.contents = Keep(checkpoint, Keep(checkpoint, parts).bytes);
}

}  // namespace

void Try(ByteView input) {
  Choices choices(input.first(input.size() / 8));
  Choices steps(input.subspan(input.size() / 8));
  const TaskSpec task = choices.OneIn(3) ? TaskSpec() : ScriptedAttempt::Child();
  Script script;
  for (std::size_t step = 0; step < kMostSteps && !steps.done(); ++step) AddStep(steps, script);
  // Only a fork shows a root's memory, and any task's digest.
  if (!task.fork || choices.OneIn(2)) script.Call(abi::Call::kFork, {0, 1});

  ScriptedAttempt plain(script, task);
  ScriptedAttempt taker(script, task);
  ScriptedAttempt resumer(script, task);
  for (ScriptedAttempt* attempt : {&taker, &resumer}) {
    attempt->takes_checkpoints = true;
    if (choices.OneIn(3)) attempt->window_bytes = 0;
  }
  const Bytes answer = plain.Run().value();
  CHECK(taker.Run().value() == answer);
  if (taker.taken.empty()) return;
  WholeCheckpoint& checkpoint = choices.OneOf(taker.taken).checkpoint;
  CHECK(resumer.Run(&checkpoint).value() == answer);
  if (!resumer.taken.empty())
    CHECK(ScriptedAttempt(script, task).Run(&resumer.taken.back().checkpoint).value() == answer);

  Forge(checkpoint, choices);
  ScriptedAttempt victim(script, task);
  victim.patience = std::chrono::seconds(1);
  std::ignore = victim.Run(&checkpoint);
}

}  // namespace tine::fuzz
