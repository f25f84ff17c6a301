// Runs one command with no node, for work on the kernel. It is not installed. Outputs are listed, with their hashes.

#include <fcntl.h>

#include <CLI/CLI.hpp>
#include <fstream>

#include "base/hash.h"
#include "execute/command/command_run.h"

namespace tine {
namespace {

class Terminal : public CommandHost {
 public:
  Terminal(std::vector<Fd> images, std::uint64_t seed) : images_(std::move(images)), seed_(seed) {}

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
  std::vector<Fd> images_;
  std::uint64_t seed_;
  std::vector<std::pair<std::string, Hash>> outputs_;
};

Result<bool> Run(CommandSpec spec, const std::string& kernel_path, const std::vector<std::string>& image_paths) {
  std::ifstream kernel_file(kernel_path);
  const Bytes kernel(std::istreambuf_iterator<char>(kernel_file), {});
  spec.kernel = kernel;
  std::vector<Fd> images;
  for (const std::string& path : image_paths) {
    images.push_back(TRY(Fd::Open(path, O_RDONLY)));
    spec.images.push_back(TRY(ImageMemory::Make(std::filesystem::file_size(path))));
  }
  Terminal terminal(std::move(images), spec.seed);
  const CommandOutcome outcome = TRY(CommandRun(spec, terminal).Run());
  terminal.Print(outcome);
  return outcome.reason.empty();
}

}  // namespace
}  // namespace tine

int main(int argc, char** argv) {
  tine::CommandSpec spec{.folder = "/tmp"};
  std::string kernel = KERNEL_PATH;
  std::vector<std::string> images;
  std::optional<std::uint64_t> timeout_ms;
  CLI::App app("Runs one command on Tine's kernel, with no node");
  app.add_option("--kernel", kernel);
  app.add_option("--image", images)->allow_extra_args(false);
  app.add_option("--env", spec.environment)->allow_extra_args(false);
  app.add_option("--in", spec.folder);
  app.add_option("--seed", spec.seed);
  app.add_option("--cpus", spec.cpus);
  app.add_option("--max-ticks", spec.max_ticks);
  app.add_option("--timeout-ms", timeout_ms);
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
  const tine::Result<bool> has_passed = tine::Run(spec, kernel, images);
  if (!has_passed) fmt::print(stderr, "error: {}\n", has_passed.error().message);
  return !has_passed ? 2 : *has_passed ? 0 : 1;
}
