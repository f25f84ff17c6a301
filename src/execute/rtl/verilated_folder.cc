#include "execute/rtl/verilated_folder.h"

#include <fcntl.h>
#include <re2/re2.h>

#include "base/fd.h"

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
  static const RE2 kFile(R"re(^([ST]) +(\d+) .*"([^"]*)"$)re");
  static const RE2 kTop(R"(^C .*-top(?:-module)? +(\w+))");
  std::vector<fs::path> folders;
  AddWithAncestors(folder, folders);
  for (const fs::path& other : other_folders) AddWithAncestors(other, folders);

  VerilatedFolder read;
  std::vector<fs::path> written;
  ForEachLine(TRY(ReadWhole(folder / (model + "__verFiles.dat"))), [&](std::string_view line) {
    std::string kind, name;
    std::uint64_t size_bytes = 0;
    if (RE2::PartialMatch(line, kTop, &read.top) || !RE2::PartialMatch(line, kFile, &kind, &size_bytes, &name)) return;
    const std::string last_part = fs::path(name).filename();
    if (kind == "T") {
      written.push_back(folder / last_part);
    } else if (!last_part.starts_with("verilator_bin") && !last_part.ends_with(".vlt")) {
      if (const std::optional<std::string> text = ReadRtl(name, size_bytes, folders)) read.rtl.Add(last_part, *text);
    }
  });
  for (const fs::path& file : written) {
    if (file.extension() == ".h") read.code.AddHeader(TRY(ReadWhole(file)));
    if (file.extension() == ".cpp") read.code.AddSource(TRY(ReadWhole(file)));
  }
  read.code.Finish();
  return read;
}

}  // namespace tine
