// Any calls with any arguments, made by a real sandbox to a real Runner. The children of a fork are puppets too.

#include "choices.h"
#include "execute/program/stamp.h"
#include "execute/task/runner.h"
#include "puppet.h"
#include "target.h"

namespace tine::fuzz {
namespace {

constexpr int kMostTasks = 6;

std::shared_ptr<const Program> LoadPuppet() {
  const std::filesystem::path path = FreshFolder() / "puppet";
  WriteWhole(path, ReadWhole(PUPPET_PATH));
  CHECK(StampProgram(path));
  return Program::Load(ReadWhole(path)).value();
}

// Plays the node for all the tasks of a run, each of which is run when it is awaited.
class Puppeteer : public TaskHost, TaskLog {
 public:
  Puppeteer(const RunContext& context, Choices& choices) : context_(context), choices_(choices) {}

  Result<TaskResult> Run(const TaskSpec& task) {
    if (++tasks_ > kMostTasks) return Enough();
    auto parents_forks = std::exchange(forks_, {});
    Result<TaskResult> result = Runner::Create(context_).value()->Run(task, *this, {});
    forks_ = std::move(parents_forks);
    // What a node has made, its peers must accept.
    return Decode<TaskResult>(Encode(TRY(std::move(result))), "result").value();
  }

 private:
  static std::unexpected<Error> Enough() { return Fail(ErrorKind::kAbort, "enough"); }

  // One of a few places where earlier moves may have left something, on both sides of a block's edge.
  Address AnyAddress() { return abi::kHeap.begin + kBlockBytes * (1 + choices_.Below(2)) - 32 * choices_.Below(4); }

  std::uint64_t AnyWord() {
    if (choices_.OneIn(4)) return AnyAddress();
    const std::uint64_t number = choices_.Number();
    const bool slow_but_lawful = number > 1 << 20 && number < abi::kTiB;
    return slow_but_lawful ? number % 64 : number;
  }

  Result<std::optional<Bytes>> ReadLive(const std::string&, std::uint64_t, std::uint64_t) override {
    if (choices_.done()) return Enough();
    Move move = {.address = AnyAddress(), .marked = choices_.Below(2), .calls = choices_.Below(4)};
    move.call = static_cast<abi::Call>(choices_.Below(std::to_underlying(abi::Call::kReadStdin) + 2));
    for (std::uint64_t& word : std::span(move.words).first(choices_.Below(9))) word = AnyWord();
    if (move.call == abi::Call::kWriteText) move.words[2] %= 1 << 20;
    return ToBytes(BytesOf(move));
  }
  Result<std::chrono::nanoseconds> Now() override { return {}; }
  Result<Bytes> ReadStdin(std::uint64_t) override { return {}; }
  Result<std::uint64_t> PollStdin(std::chrono::nanoseconds) override { return 0; }
  Result<std::uint64_t> PollTimer(const std::function<std::uint64_t()>&) override { return 0; }
  Result<std::optional<TimeoutMark>> NextTimeout(const DecideTimeout& /*decide*/) override { return std::nullopt; }
  Result<> Commit() override { return {}; }

  Result<> Fork(std::shared_ptr<const ForkSpec> fork) override {
    CHECK(Decode<ForkSpec>(Encode(*fork), "fork"));
    forks_[fork->first_child] = std::move(fork);
    return {};
  }
  Result<Siblings> Await(const Join& join) override {
    return Siblings{join.index,
                    {std::make_shared<const TaskResult>(TRY(Run({forks_.at(join.first_child), join.index})))}};
  }
  Result<> Grant(std::uint32_t, std::uint32_t, Range) override { return {}; }
  void Abandon(std::uint32_t) override {}
  Result<Blob> Get(const Ref&) override { return Enough(); }
  TaskLog& log() override { return *this; }
  void Publish(Transcript) override {}

  const RunContext& context_;
  Choices& choices_;
  int tasks_ = 0;
  std::map<std::uint32_t, std::shared_ptr<const ForkSpec>> forks_;  // Of the task that is running.
};

}  // namespace

void Try(ByteView input) {
  static const std::shared_ptr<const Program> puppet = LoadPuppet();
  Choices choices(input);
  Cache cache(64 << 20, FreshFolder());
  const std::unique_ptr<RunCache> blobs = cache.OpenRun().value();
  const RunContext context = {.program = puppet, .cache = *blobs};
  std::ignore = Puppeteer(context, choices).Run({});
}

}  // namespace tine::fuzz
