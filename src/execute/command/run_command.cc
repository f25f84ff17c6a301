// Runs one command with no node, for work on the kernel. It is not installed. Outputs are listed, with their hashes.

#include <fcntl.h>

#include <CLI/CLI.hpp>
#include <fstream>
#include <random>
#include <thread>

#include "base/hash.h"
#include "execute/command/command_run.h"

namespace tine {
namespace {

// With `hop_ms`, a command is saved at random times that far apart on average, and goes on in new processes.
class Terminal : public CommandHost {
 public:
  Terminal(std::vector<Fd> images, std::uint64_t seed, std::optional<double> hop_ms)
      : images_(std::move(images)), seed_(seed), hop_ms_(hop_ms) {}

  // Null unless the run has ended for that.
  std::shared_ptr<const CommandResumption> TakeHop() { return std::move(hop_); }

  Result<> ReadImage(std::size_t image, std::uint64_t offset, MutableByteView bytes) override {
    return images_[image].ReadAt(offset, bytes);
  }
  std::array<std::uint8_t, 32> DrawEntropy() override { return HashValues("entropy", seed_).bytes; }
  Result<> AddText(abi::Stream stream, ByteView text) override {
    std::FILE* const to = stream == abi::Stream::kStdout ? stdout : stderr;
    std::fwrite(text.data(), 1, text.size(), to);
    std::fflush(to);
    return {};
  }
  Result<> StartOutput(const std::string& name, std::uint64_t /*size*/) override {
    outputs_.emplace_back(name, Hash());
    return {};
  }
  Result<> AddToOutput(ByteView bytes) override {
    outputs_.back().second = HashValues("output", outputs_.back().second, bytes);
    return {};
  }
  void Trace(std::string_view line) override { fmt::print(stderr, "trace: {}\n", line); }

  bool WantsPause() override {
    if (!hop_ms_ || hops_ == kMostHops) return false;
    const auto now = std::chrono::steady_clock::now();
    if (!next_hop_)
      next_hop_ = now + std::chrono::microseconds(std::random_device()() % std::lround(2000 * *hop_ms_ + 1));
    if (*next_hop_ > now + std::chrono::milliseconds(10)) return false;  // It will be asked again by then.
    std::this_thread::sleep_until(*next_hop_);
    return true;
  }
  Result<> WhilePaused(PausedCommand& command) override {
    const auto blobs = std::make_shared<std::map<Hash, Bytes>>();
    const auto save = [&](ByteView bytes) { return blobs->emplace(HashBytes(bytes), ToBytes(bytes)).first->first; };
    hop_ = std::make_shared<CommandResumption>(TRY(command.Save(save)),
                                               [blobs](const Hash& hash) { return blobs->at(hash); });
    next_hop_.reset();
    ++hops_;
    fmt::print(stderr, "hop: at call {}, with {} processes\n", hop_->state.calls, hop_->state.spaces.size());
    return Fail(ErrorKind::kCancelled, "it has hopped");
  }

  void Print(const CommandOutcome& outcome) const {
    for (const auto& [name, hash] : outputs_) fmt::print(stderr, "output: {} {:.16}\n", name, hash.Hex());
    for (const std::string& warning : outcome.warnings) fmt::print(stderr, "warning: {}\n", warning);
    if (!outcome.reason.empty()) {
      for (const std::string& warning : outcome.missing_files) fmt::print(stderr, "warning: {}\n", warning);
      fmt::print(stderr, "failed: {}\n", outcome.reason);
    }
    fmt::print(stderr, "ended: calls {} ticks {} digest {:016x}\nused: {} ms, {} MiB\n", outcome.calls, outcome.ticks,
               outcome.digest, outcome.usage.processor_time.count() / 1'000'000, outcome.usage.peak_memory_bytes >> 20);
  }

 private:
  static constexpr int kMostHops = 12;

  std::vector<Fd> images_;
  std::uint64_t seed_;
  std::optional<double> hop_ms_;
  int hops_ = 0;
  std::optional<std::chrono::steady_clock::time_point> next_hop_;
  std::shared_ptr<const CommandResumption> hop_;
  std::vector<std::pair<std::string, Hash>> outputs_;
};

Result<bool> Run(CommandSpec spec, const std::string& kernel_path, const std::vector<std::string>& image_paths,
                 std::optional<double> hop_ms) {
  std::ifstream kernel_file(kernel_path);
  const Bytes kernel(std::istreambuf_iterator<char>(kernel_file), {});
  spec.kernel = kernel;
  std::vector<Fd> images;
  for (const std::string& path : image_paths) images.push_back(TRY(Fd::Open(path, O_RDONLY)));
  Terminal terminal(std::move(images), spec.seed, hop_ms);
  for (;;) {
    spec.images.clear();  // As on another node, nothing of them has been loaded.
    for (const std::string& path : image_paths)
      spec.images.push_back(TRY(ImageMemory::Make(std::filesystem::file_size(path))));
    const Result<CommandOutcome> outcome = CommandRun(spec, terminal).Run();
    if (spec.from = terminal.TakeHop(); spec.from) continue;
    terminal.Print(TRY(outcome));
    return outcome->reason.empty();
  }
}

}  // namespace
}  // namespace tine

int main(int argc, char** argv) {
  tine::CommandSpec spec{.folder = "/tmp"};
  std::string kernel = KERNEL_PATH;
  std::vector<std::string> images;
  std::optional<std::uint64_t> timeout_ms;
  std::optional<double> hop_ms;
  CLI::App app("Runs one command on Tine's kernel, with no node");
  app.add_option("--kernel", kernel);
  app.add_option("--image", images)->allow_extra_args(false);
  app.add_option("--env", spec.environment)->allow_extra_args(false);
  app.add_option("--in", spec.folder);
  app.add_option("--seed", spec.seed);
  app.add_option("--cpus", spec.cpus);
  app.add_option("--max-ticks", spec.max_ticks);
  app.add_option("--timeout-ms", timeout_ms);
  app.add_option("--hop-ms", hop_ms);
  app.add_option("--stop-at-call", spec.stop_at_call);
  using namespace tine::abi::command;
  for (const auto& [flag, option] : {std::pair("--trace", kTraceCalls),
                                     {"--translate-only", kTranslateOnly},
                                     {"--hash-memory", kHashMemory},
                                     {"--check-sweep", kCheckSweep}}) {
    app.add_flag_callback(flag, [&spec, option] { spec.options |= option; });
  }
  app.add_option("command", spec.arguments)->required();
  CLI11_PARSE(app, argc, argv);
  if (timeout_ms) spec.timeout = std::chrono::milliseconds(*timeout_ms);
  const tine::Result<bool> has_passed = tine::Run(spec, kernel, images, hop_ms);
  if (!has_passed) fmt::print(stderr, "error: {}\n", has_passed.error().message);
  return !has_passed ? 2 : *has_passed ? 0 : 1;
}
