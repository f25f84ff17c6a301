#include "execute/rtl/verilated_folder.h"

#include <fcntl.h>
#include <re2/re2.h>

#include "base/fd.h"
#include "execute/rtl/verilator_call.h"
#include "execute/rtl/verilog_macros.h"

namespace tine {
namespace {

namespace fs = std::filesystem;

Result<std::string> ReadWhole(const fs::path& path) {
  const Fd file = TRY(Fd::Open(path, O_RDONLY));
  std::error_code error;
  const std::uint64_t size_bytes = fs::file_size(path, error);
  std::string text(error ? 0 : size_bytes, '\0');
  TRY(file.ReadAt(0, {reinterpret_cast<std::uint8_t*>(text.data()), text.size()}));
  return text;
}

void AddWithAncestors(fs::path folder, std::vector<fs::path>& folders) {
  for (; std::ranges::count(folders, folder) == 0; folder = folder.parent_path()) folders.push_back(folder);
}

std::optional<std::string> ReadRtl(const std::string& name, std::uint64_t size_bytes,
                                   const std::vector<fs::path>& folders) {
  for (const fs::path& folder : folders) {
    std::error_code ignored;
    if (fs::file_size(folder / name, ignored) != size_bytes) continue;
    if (Result<std::string> text = ReadWhole(folder / name)) return *std::move(text);
  }
  return std::nullopt;
}

}  // namespace

Result<VerilatedFolder> ReadVerilatedFolder(const fs::path& folder, const std::string& model,
                                            const std::set<fs::path>& other_folders) {
  static const RE2 kTop(R"(.*-top(?:-module)? +(\w+))");
  std::vector<fs::path> folders;
  AddWithAncestors(folder, folders);
  for (const fs::path& other : other_folders) AddWithAncestors(other, folders);

  const std::string list = model + "__verFiles.dat";
  VerilatorCall call = VerilatorCall::Parse(TRY(ReadWhole(folder / list)));
  // With --hierarchical, that call only planned the others.
  if (std::ranges::none_of(call.written, [](const fs::path& file) { return file.extension() == ".cpp"; }))
    call = VerilatorCall::Parse(TRY(ReadWhole(folder / (model + "__hier.dir") / list)));

  VerilatedFolder read;
  read.written_at = std::min(call.written_dates[model + ".cpp"], DateOf(folder / (model + ".cpp")));
  RE2::PartialMatch(call.arguments, kTop, &read.top);
  read.elaboration = ElaborateAgain(call, ReadWhole(folder / (model + ".mk")).value_or(""), folders);
  VerilogMacros macros;
  macros.AddOptions(call.arguments);
  for (const VerilatorCall::Source& source : call.sources)
    macros.AddDefinitions(ReadRtl(source.path, source.size_bytes, folders).value_or(""));
  for (const VerilatorCall::Source& source : call.sources) {
    if (source.path.extension() == ".vlt") continue;
    if (const std::optional<std::string> text = ReadRtl(source.path, source.size_bytes, folders))
      read.rtl.Add(source.path.filename().native(), macros.Expand(*text));
  }
  read.rtl.ResolvePaths();
  for (const fs::path& written : call.written) {
    const fs::path file = folder / written.filename();
    if (file.extension() == ".h") read.code.AddHeader(TRY(ReadWhole(file)));
    if (file.extension() == ".cpp") read.code.AddSource(TRY(ReadWhole(file)));
  }
  read.code.Finish();
  return read;
}

}  // namespace tine
