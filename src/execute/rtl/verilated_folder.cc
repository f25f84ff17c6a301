#include "execute/rtl/verilated_folder.h"

#include <re2/re2.h>

#include "base/codec.h"
#include "base/small_file.h"
#include "execute/rtl/verilator_call.h"

namespace tine {
namespace {

namespace fs = std::filesystem;

// Raise it whenever a tree is read otherwise.
constexpr int kVersionOfKeptTree = 3;

void AddWithAncestors(fs::path folder, std::vector<fs::path>& folders) {
  for (; std::ranges::count(folders, folder) == 0; folder = folder.parent_path()) folders.push_back(folder);
}

Result<std::string> ReadOutput(const fs::path& file) {
  Result<std::string> text = ReadWhole(file);
  if (text) return text;
  return Fail(ErrorKind::kNotFound, "Verilator's output was gone when the program was linked ({}); keep it until then",
              text.error().message);
}

// The file starts with the sum of `record`, which changes with each Verilation, and of the tree that follows.
Result<DesignTree> KeptOrNewTree(const fs::path& file, std::string_view record, const Verilation& verilation) {
  const auto seal = [&](std::string_view tree) {
    return SumOf(fmt::format("{} {} {}", kVersionOfKeptTree, SumOf(record), SumOf(tree)));
  };
  const std::string kept = ReadWhole(file).value_or("");
  const std::string_view encoded = std::string_view(kept).substr(std::min(kept.size(), seal("").size()));
  if (kept.starts_with(seal(encoded))) return Decode<DesignTree>(AsBytes(encoded), "tree that was kept");
  DesignTree tree = TRY(VerilateAgain(verilation));
  const Bytes made = Encode(tree);
  std::ignore = WriteSmallFile(file, seal(AsText(made)).append(AsText(made)));  // The folder may be read-only.
  return tree;
}

}  // namespace

Result<VerilatedFolder> ReadVerilatedFolder(const fs::path& folder, const ModelOrigin& origin) {
  static const RE2 kTop(R"(.*-top(?:-module)? +(\w+))");
  const auto is_source = [](const fs::path& file) { return file.extension() == ".cpp"; };
  const std::string list = origin.model + "__verFiles.dat";
  std::string record = TRY(ReadOutput(folder / list));
  // With --hierarchical, that call only planned the others.
  if (std::ranges::none_of(VerilatorCall::Parse(record).written, is_source))
    record = TRY(ReadOutput(folder / (origin.model + "__hier.dir") / list));
  Verilation verilation = {.call = VerilatorCall::Parse(record),
                           .root = origin.verilator_root,
                           .makefile = ReadWhole(folder / (origin.model + ".mk")).value_or("")};
  AddWithAncestors(folder, verilation.folders);
  for (const fs::path& other : origin.other_folders) AddWithAncestors(other, verilation.folders);

  VerilatedFolder read;
  for (const fs::path& written : verilation.call.written) {
    if (!is_source(written) && written.extension() != ".h") continue;
    const std::string text = TRY(ReadOutput(folder / written.filename()));
    // The wrapper of a library or a hierarchical block is no part of the model, and differs from run to run.
    if (written.filename().native().starts_with(origin.model)) verilation.sums[written.filename()] = SumOf(text);
    is_source(written) ? read.code.AddSource(text) : read.code.AddHeader(text);
  }
  read.code.Finish();
  for (const auto& [name, sum] : origin.sums) {
    if (verilation.sums.contains(name) && verilation.sums.at(name) == sum) continue;
    return Fail(ErrorKind::kNotFound,
                "Verilator wrote its output again after {} was compiled; give each build of the model its own --Mdir",
                name);
  }
  RE2::PartialMatch(verilation.call.arguments, kTop, &read.top);
  Result<DesignTree> tree = KeptOrNewTree(folder / (origin.model + "__tine.dat"), record, verilation);
  if (!tree) read.unconfirmed = tree.error().message;
  if (tree) read.elaboration = std::make_unique<Elaboration>(*std::move(tree));
  return read;
}

}  // namespace tine
