#include "tools/cli/tool_warning.h"

#include <fcntl.h>

#include <deque>

#include "base/fd.h"
#include "cluster/config/config.h"
#include "execute/program/elf_file.h"
#include "execute/tool/confinement.h"
#include "net/client_connection.h"
#include "tools/cli/console.h"

namespace tine {
namespace {

constexpr std::size_t kMostNodesAsked = 4;  // A job is aborted after as many leads.
constexpr std::chrono::milliseconds kPatience{500};

// Verilator starts its solver by the first. `system`, and what that calls, tell nothing: every model is linked with
// them.
constexpr std::string_view kStarters[] = {"execvp", "execlp", "execv", "execl", "execle", "posix_spawnp", "popen"};

Result<bool> LinksStarter(const std::filesystem::path& program) {
  const Fd file = TRY(Fd::Open(program, O_RDONLY));
  std::deque<Bytes> parts;
  const ElfFile::Read read = [&](std::uint64_t offset, std::uint64_t size) -> Result<ByteView> {
    TRY(file.ReadAt(offset, parts.emplace_back(size)));
    return parts.back();
  };
  std::error_code ignored;
  ElfFile elf = TRY(ElfFile::ParseHeaders(std::filesystem::file_size(program, ignored), read));
  elf.loads.clear();
  TRY(elf.ReadContents(read, [](const ElfFile::Section&) { return false; }));
  return std::ranges::find_first_of(elf.symbols, kStarters, {}, &ElfFile::Symbol::name) != elf.symbols.end();
}

// Empty as soon as one node can, since the others then leave such tasks to it.
Result<std::string> WhyNodesCannot(const std::string& cluster_folder) {
  const ClientConfig client = TRY(ClientConfig::Load(cluster_folder));
  std::string why;
  for (std::size_t i = 0; i < std::min(kMostNodesAsked, client.cluster.nodes.size()); ++i) {
    const auto node = static_cast<NodeId>(i);
    const Deadline deadline = After(kPatience);
    auto connection = ClientConnection::Open(node, client.cluster.address(node), client.credentials, deadline);
    const Result<NodeStatus> status = connection ? connection->Probe(deadline) : std::unexpected(connection.error());
    if (!status) continue;
    if (status->tool_trouble.empty()) return "";
    if (why.empty())
      why = fmt::format("on {} and the other nodes that were asked, {}", ToString(node), status->tool_trouble);
  }
  return why;
}

}  // namespace

void WarnIfToolsCannotStart(const std::filesystem::path& program, const std::string& cluster_folder) {
  std::string why = cluster_folder.empty() ? WhyToolsCannotBeConfined() : "";
  if ((cluster_folder.empty() && why.empty()) || !LinksStarter(program).value_or(false)) return;
  if (!cluster_folder.empty()) why = WhyNodesCannot(cluster_folder).value_or("");
  if (why.empty()) return;
  Console().Say(
      fmt::format("tine: warning: the job will be aborted if it starts a tool, as a constrained randomize() "
                  "does: {}; see `tine doctor`",
                  why));
}

}  // namespace tine
