#include "tools/cli/kept_tests.h"

#include <charconv>
#include <sstream>

#include "cluster/config/toml_file.h"
#include "execute/task/variables.h"
#include "tools/cli/list_file.h"
#include "tools/report/json.h"

namespace tine {
namespace {

namespace fs = std::filesystem;

Result<std::string> TextOf(const TomlFile& file, const toml::node& node) {
  const std::optional<std::string> text = node.value_exact<std::string>();
  if (text && !text->contains('\0')) return *text;
  return file.Complain(node.source(), "this needs text, in quotes and with no zero byte");
}

// It is text, since TOML's numbers have only 63 bits.
Result<std::uint64_t> ReadRunSeed(const TomlFile& file) {
  const toml::node& node = *TRY(file.Require(file.root(), "seed"));
  const std::string text = node.value_exact<std::string>().value_or("");
  std::uint64_t seed = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), seed);
  if (error == std::errc() && *end == '\0') return seed;
  return file.Complain(node.source(), R"('seed' needs a whole number in quotes, as in seed = "42")");
}

Result<> ReadSeeds(const TomlFile& file, KeptTests& kept) {
  const toml::node& keep = *TRY(file.Require(file.root(), "keep"));
  if (!keep.is_table() || keep.as_table()->empty()) {
    return file.Complain(keep.source(), "[keep] needs a line for each test, with its seed, as in random-7 = 99");
  }
  for (const auto& [name, node] : *keep.as_table()) {
    const std::int64_t seed = node.value_exact<std::int64_t>().value_or(0);
    if (seed < 1 || seed > ListFile::kHighestSeed) {
      return file.Complain(node.source(), fmt::format("a test needs a seed from 1 to {}, and a name that has a dot "
                                                      "needs quotes",
                                                      ListFile::kHighestSeed));
    }
    kept.seeds.emplace(name.str(), seed);
  }
  return {};
}

Result<> ReadCommandLine(const TomlFile& file, KeptTests& kept) {
  if (const toml::node* multiplier = file.root().get("seed_multiplier")) {
    kept.seed_multiplier = multiplier->value_or(0.0);
    if (!(kept.seed_multiplier > 0)) return file.Complain(multiplier->source(), "this needs a number above 0");
  }
  if (const toml::node* arguments = file.root().get("args")) {
    if (!arguments->is_array()) return file.Complain(arguments->source(), "'args' needs a list, in brackets");
    for (const toml::node& node : *arguments->as_array()) kept.arguments.push_back(TRY(TextOf(file, node)));
  }
  const toml::node* variables = file.root().get("env");
  if (variables == nullptr) return {};
  if (!variables->is_table()) return file.Complain(variables->source(), "'env' needs names and values");
  for (const auto& [name, node] : *variables->as_table()) {
    if (const Result<> fits = CheckVariableName(name.str()); !fits) {
      return file.Complain(node.source(), fits.error().message);
    }
    kept.environment.emplace(name.str(), TRY(TextOf(file, node)));
  }
  return {};
}

// By way of real folders, since that is how ".." will be followed.
fs::path SeenFromFolderOf(const fs::path& file, const fs::path& path) {
  std::error_code error;
  const auto folder_of = [&](const fs::path& each) { return fs::absolute(each, error).parent_path(); };
  const fs::path folder = fs::relative(folder_of(path), folder_of(file), error);
  return folder.empty() ? fs::absolute(path, error) : (folder / path.filename()).lexically_normal();
}

}  // namespace

bool KeptTests::IsIn(const TomlFile& file) { return file.root().contains("from"); }

Result<KeptTests> KeptTests::Read(const TomlFile& file, const fs::path& path) {
  TRY(file.CheckKeys(file.root(), {"from", "seed", "seed_multiplier", "args", "env", "keep"}));
  KeptTests kept = {.from = path.parent_path() / TRY(TextOf(file, *file.root().get("from"))),
                    .run_seed = TRY(ReadRunSeed(file))};
  TRY(ReadSeeds(file, kept));
  TRY(ReadCommandLine(file, kept));
  return kept;
}

Result<std::string> KeptTests::AsToml(const fs::path& path) const {
  bool is_text = true;
  const auto checked = [&](const std::string& text) {
    is_text &= AsValidUtf8(text) == text;
    return text;
  };
  toml::table root{{"from", checked(SeenFromFolderOf(path, from))}, {"seed", std::to_string(run_seed)}};
  if (seed_multiplier != 1) root.insert("seed_multiplier", seed_multiplier);
  toml::array words;
  toml::table variables, keep;
  for (const std::string& argument : arguments) words.push_back(checked(argument));
  for (const auto& [name, value] : environment) variables.insert(checked(name), checked(value));
  for (const auto& [name, seed] : seeds) keep.insert(name, seed);
  if (!is_text) return Fail(ErrorKind::kBadInput, "a list cannot hold an argument, variable or path that is not UTF-8");
  if (!words.empty()) root.insert("args", std::move(words));
  if (!variables.empty()) root.insert("env", std::move(variables));
  root.insert("keep", std::move(keep));
  std::ostringstream text;
  text << toml::toml_formatter(root, toml::format_flags::allow_unicode_strings) << '\n';
  return text.str();
}

}  // namespace tine
