#include "tools/cli/named_paths.h"

#include "base/quoted.h"
#include "base/relative_name.h"
#include "tools/cli/receipt.h"

namespace tine {
namespace {

namespace fs = std::filesystem;

// No more can fit in a job's description. It stops a walk that was pointed at the wrong folder, before anything is
// read.
constexpr std::size_t kMostInputs = 16'384;

Result<std::pair<std::string, fs::path>> Split(std::string_view flag, const std::string& value) {
  const std::size_t equals = value.find('=');
  const std::string name = value.substr(0, equals);
  if (equals == std::string::npos || equals + 1 == value.size() || !IsPlainRelativeName(name)) {
    return Fail(ErrorKind::kBadInput, "{} '{}' is not NAME=PATH; write it as in {} netlist=cpu.bench", flag, value,
                flag);
  }
  return std::pair(name, fs::path(value.substr(equals + 1)));
}

Result<std::pair<std::string, fs::path>> NameByLastPart(const std::string& path) {
  std::error_code error;
  const fs::path whole = fs::absolute(path, error).lexically_normal();
  const fs::path name = (whole.has_filename() ? whole : whole.parent_path()).filename();
  if (name.empty())
    return Fail(ErrorKind::kBadInput, "--input '{}' has no last part to name it by; write NAME=PATH", path);
  return std::pair(name.string(), fs::path(path));
}

Result<> Add(std::string_view flag, const std::string& name, const fs::path& path, NamedPaths& paths) {
  if (paths.emplace(name, path).second) return {};
  return Fail(ErrorKind::kBadInput, "{} has the name '{}' twice; give each its own", flag, name);
}

// Links are followed. A receipt is left out, so that an --out folder is just the files of its run.
Result<> AddFolder(std::string_view flag, const std::string& name, const fs::path& folder,
                   const MayLeaveOut& may_leave_out, NamedPaths& inputs) {
  std::error_code error;
  for (fs::directory_iterator entry(folder, error); !error && entry != fs::directory_iterator();
       entry.increment(error)) {
    if (IsReceiptName(entry->path().filename().native())) continue;
    const std::string inner = name + "/" + entry->path().filename().string();
    const fs::file_type type = entry->status(error).type();
    if (type == fs::file_type::not_found) {
      if (may_leave_out(inner)) continue;
      return Fail(ErrorKind::kBadInput, "{} is a link that leads nowhere; restore its target, or remove it",
                  entry->path().native());
    }
    if (error) return Fail(ErrorKind::kBadInput, "{}: {}; check {}", entry->path().native(), error.message(), flag);
    if (type != fs::file_type::directory && type != fs::file_type::regular) {
      return Fail(ErrorKind::kBadInput, "{} is neither a file nor a folder; move it out of the folder that {} names",
                  entry->path().native(), flag);
    }
    TRY(type == fs::file_type::directory ? AddFolder(flag, inner, entry->path(), may_leave_out, inputs)
                                         : Add(flag, inner, entry->path(), inputs));
    if (inputs.size() > kMostInputs) {
      return Fail(ErrorKind::kBadInput, "with {}, {} names more than {} files; name only those that the job needs",
                  folder.native(), flag, kMostInputs);
    }
  }
  if (error) return Fail(ErrorKind::kBadInput, "{}: {}; check {}", folder.native(), error.message(), flag);
  return {};
}

Result<> AddPath(std::string_view flag, const std::string& name, const fs::path& path, const MayLeaveOut& may_leave_out,
                 NamedPaths& inputs) {
  const std::size_t before = inputs.size();
  std::error_code error;  // Opening it will say what is wrong.
  TRY(fs::is_directory(path, error) ? AddFolder(flag, name, path, may_leave_out, inputs)
                                    : Add(flag, name, path, inputs));
  if (inputs.size() > before) return {};
  return Fail(ErrorKind::kBadInput, "{} is a folder with no files; check {}", path.native(), flag);
}

Result<> CheckNoFileIsAFolder(const NamedPaths& inputs) {
  for (const auto& [name, path] : inputs) {
    const auto inside = inputs.lower_bound(name + "/");
    if (inside == inputs.end() || !inside->first.starts_with(name + "/")) continue;
    return Fail(ErrorKind::kBadInput, "--input makes {} both a file and the folder of {}; rename one", Quoted(name),
                Quoted(inside->first));
  }
  return {};
}

auto SplitInput(const std::string& value) {
  return value.contains('=') ? Split("--input", value) : NameByLastPart(value);
}

}  // namespace

Result<NamedPaths> ParseLiveFiles(std::span<const std::string> values) {
  NamedPaths files;
  for (const std::string& value : values) {
    const auto [name, path] = TRY(Split("--live", value));
    TRY(Add("--live", name, path, files));
  }
  return files;
}

Result<NamedPaths> ListInputs(std::span<const std::string> values) {
  NamedPaths inputs;
  for (const std::string& value : values) {
    const auto [name, path] = TRY(SplitInput(value));
    TRY(AddPath("--input", name, path, [](const std::string& /*name*/) { return true; }, inputs));
  }
  TRY(CheckNoFileIsAFolder(inputs));
  return inputs;
}

Result<std::vector<std::string>> NamesOfInputs(std::span<const std::string> values) {
  std::vector<std::string> names;
  for (const std::string& value : values) {
    const auto [name, path] = TRY(SplitInput(value));
    names.push_back(name);
  }
  return names;
}

Result<NamedPaths> ListFilesBelow(std::string_view flag, const std::string& name, const fs::path& path,
                                  const MayLeaveOut& may_leave_out) {
  NamedPaths files;
  TRY(AddPath(flag, name, path, may_leave_out, files));
  return files;
}

}  // namespace tine
