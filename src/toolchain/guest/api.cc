// The functions of tine/tine.h that are not fork or join.
#include "tine/tine.h"
#include "toolchain/guest/gate.h"
#include "toolchain/guest/linux/clock.h"
#include "toolchain/guest/linux/file_tree.h"
#include "toolchain/guest/linux/paths.h"
#include "toolchain/guest/reseeding.h"
#include "toolchain/guest/task.h"

namespace tine {

using abi::Call;
using guest::ArrayOf;
using guest::CallNode;

std::string task_id() { return std::string(guest::TaskName()); }

std::uint64_t ticks() { return guest::task.tick_cap - guest::WorkLeft() / abi::kWorkPerTick; }

std::span<const std::byte> input(std::string_view name) {
  const std::optional<abi::Range> bytes = guest::FindInput(name);
  if (!bytes) {
    const std::string text(name);
    throw std::runtime_error("tine: there is no input '" + text + "'; run with --input " + text + "=PATH");
  }
  return {reinterpret_cast<const std::byte*>(bytes->begin), bytes->size()};
}

void output(std::string_view name, std::span<const std::byte> bytes) {
  if (!guest::IsFileName(name)) {
    throw std::invalid_argument("tine: '" + std::string(name) + "' cannot name an output; use a plain relative path");
  }
  guest::SpendOnBytes(bytes.size());
  guest::WriteFile(guest::BeginOutput(name), 0, {reinterpret_cast<const char*>(bytes.data()), bytes.size()});
}

std::chrono::system_clock::time_point io::now() { return std::chrono::system_clock::time_point(guest::RecentTime()); }

std::uint64_t io::random() { return guest::DrawEntropy(); }

std::vector<std::byte> io::read(std::string_view name, std::uint64_t offset, std::size_t size) {
  const std::uint64_t size_bytes = CallNode(Call::kReadLive, abi::ReadLive{ArrayOf(name), offset, size});
  if (size_bytes == abi::kNoFile) {
    const std::string text(name);
    throw std::runtime_error("tine: there is no live file '" + text + "'; run with --live " + text + "=PATH");
  }
  // Allocating the result may call the node, so the answer is taken first.
  const guest::PrivateVector<char> answer = guest::TakeAnswer(size_bytes);
  const auto bytes = std::as_bytes(std::span(answer));
  return {bytes.begin(), bytes.end()};
}

}  // namespace tine
