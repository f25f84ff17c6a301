#include "tools/cli/list_file.h"

#include <fmt/ranges.h>

#include <CLI/App.hpp>
#include <ranges>

#include "base/quoted.h"
#include "base/relative_name.h"
#include "cluster/config/toml_file.h"
#include "execute/task/pass_pattern.h"
#include "execute/task/variables.h"
#include "tools/cli/list_kinds.h"
#include "tools/cli/list_waivers.h"

namespace tine {
namespace {

constexpr double kMostSeconds = 1e9;
constexpr std::uint64_t kMostListBytes = 128 << 20;  // Every node that runs a test holds the whole list.

// As the command line reads a SIZE. 0 if it is none.
std::uint64_t BytesIn(std::string text) try {
  return text.contains('-') || !CLI::AsSizeValue(/*kb_is_1000=*/false)(text).empty() ? 0 : std::stoull(text);
} catch (const CLI::ValidationError&) {
  return 0;
}

Result<> AnyText(std::string_view /*text*/) { return {}; }

// One value of the file. Whatever is wrong with it, the remedy is to write it like the example.
class Value {
 public:
  Value(const ListFile& file, const toml::node& node, std::string_view example)
      : file_(file), node_(node), example_(example) {}

  Result<std::string> Text() const {
    if (!node_.is_string()) return Needs("text, in quotes");
    if (node_.as_string()->get().contains('\0')) return Needs("text with no zero byte");
    return node_.as_string()->get();
  }

  Result<std::string> Checked(const auto& check) const {
    std::string text = TRY(Text());
    TRY(file_.At(line(), check(text)));
    return text;
  }

  // An empty one is none, so that a test can do without the top's.
  Result<std::optional<std::string>> Pattern(const auto& check) const {
    std::string pattern = TRY(Checked(check));
    if (pattern.empty()) return std::nullopt;
    return pattern;
  }

  Result<std::uint64_t> Whole(std::int64_t least, std::int64_t most = INT64_MAX) const {
    const std::optional<std::int64_t> number = node_.value_exact<std::int64_t>();
    if (number && *number >= least && *number <= most) return *number;
    return Needs(fmt::format("a whole number from {}{}", least, most == INT64_MAX ? "" : fmt::format(" to {}", most)));
  }

  Result<double> Seconds(double least) const {
    const double seconds = node_.is_number() ? node_.value_or(-1.0) : -1;
    if (seconds >= least && seconds <= kMostSeconds) return seconds;
    return Needs(fmt::format("a number of seconds from {} to {}", least, kMostSeconds));
  }

  Result<std::uint64_t> Size() const {
    if (!node_.is_string()) return Whole(1);
    if (const std::uint64_t bytes = BytesIn(TRY(Text())); bytes > 0) return bytes;
    return Needs("a whole number of K, M or G");
  }

  Result<std::vector<Value>> Elements() const {
    if (!node_.is_array()) return Needs("a list, in brackets");
    std::vector<Value> elements;
    for (const toml::node& element : *node_.as_array()) elements.emplace_back(file_, element, example_);
    return elements;
  }

  Result<std::vector<std::string>> Texts(const auto& check) const {
    std::vector<std::string> texts;
    for (const Value& element : TRY(Elements())) texts.push_back(TRY(element.Checked(check)));
    return texts;
  }

  Result<std::vector<ListFile::NamedPath>> Paths() const {
    if (!node_.is_table()) return Needs("names and paths, in braces");
    std::vector<ListFile::NamedPath> paths;
    for (const auto& [name, node] : *node_.as_table()) {
      const Value value(file_, node, example_);
      if (node.is_table()) return value.Needs("quotes around a name that has a dot");
      TRY(file_.At(value.line(), CheckFileName(name.str())));
      paths.push_back({std::string(name.str()), TRY(value.Path()), value.line()});
    }
    return paths;
  }

  Result<> Command(CommandSetup& command) const {
    command.is_script = !node_.is_array();
    if (!node_.is_array() && !node_.is_string()) return Needs("a list of words, or text for the shell");
    command.words = command.is_script ? std::vector{TRY(Text())} : TRY(Texts(AnyText));
    if (!command.words.empty() && command.words.front().find_first_not_of(" \t\r\n") != std::string::npos) return {};
    return Needs("a program to run");
  }

  Result<std::vector<ListFile::NamedPath>> Images() const {
    std::vector<ListFile::NamedPath> paths;
    for (const Value& value : node_.is_string() ? std::vector{*this} : TRY(Elements())) {
      paths.push_back({.path = TRY(value.Path()), .line = value.line()});
    }
    if (paths.size() < CommandSetup::kMostImages) return paths;
    return Needs(fmt::format("at most {} paths", CommandSetup::kMostImages - 1));
  }

  Result<Variables> Environment() const {
    if (!node_.is_table()) return Needs("names and values, in braces");
    Variables variables;
    for (const auto& [name, node] : *node_.as_table()) {
      const Value value(file_, node, example_);
      TRY(file_.At(value.line(), CheckVariableName(name.str())));
      variables.emplace(name.str(), TRY(value.Text()));
    }
    return variables;
  }

  Result<decltype(ListFile::Section::seeds)> Seeds() const {
    if (!node_.is_array()) return static_cast<std::uint32_t>(TRY(Whole(1, ListFile::kMostTests)));
    std::vector<std::uint32_t> seeds;
    for (const Value& seed : TRY(Elements())) seeds.push_back(TRY(seed.Whole(1, ListFile::kHighestSeed)));
    if (seeds.empty()) return Needs("at least one seed");
    return seeds;
  }

  Result<SharedBoot> Boot() const {
    if (node_.is_integer()) return SharedBoot{.until_time = TRY(Whole(0))};
    if (node_.value_exact<std::string>() == "call") return SharedBoot();
    return Needs(R"(a time in the simulator's steps, or "call")");
  }

  static Result<> CheckFileName(std::string_view name) {
    if (IsPlainRelativeName(name)) return {};
    return Fail(ErrorKind::kBadInput, R"({} is not a name in a test's working folder; write one such as "data/a.hex")",
                Quoted(name));
  }

 private:
  std::uint32_t line() const { return node_.source().begin.line; }
  Result<std::filesystem::path> Path() const {
    const std::string path = TRY(Text());
    if (path.empty()) return Needs("a path that is not empty");
    return file_.path.parent_path() / path;
  }
  std::unexpected<Error> Needs(std::string_view what) const {
    const std::string_view key = example_.substr(0, example_.find(' '));
    return file_.Complain(line(), fmt::format("'{}' needs {}; write it as in {}", key, what, example_));
  }

  const ListFile& file_;
  const toml::node& node_;
  std::string_view example_;
};

const std::map<std::string_view, std::string_view>& Examples() {
  static const std::map<std::string_view, std::string_view> kByKey = {
      {"args", R"(args = ["+cycles=100", "+verbose"])"},
      {"branch_at", "branch_at = 1000"},
      {"clock", R"(clock = "tb.clk")"},
      {"command", R"(command = ["make", "SIM=icarus"])"},
      {"cost", "cost = 120"},
      {"cpus", "cpus = 4"},
      {"env", R"(env = { SUITE = "floating", SEED = "{seed}" })"},
      {"excuse", R"(excuse = 'tb.sv:\d+: Verilog \$stop')"},
      {"expect", R"(expect = { "signature.txt" = "golden/add.txt" })"},
      {"fail", R"(fail = "MISMATCH|TIMEOUT")"},
      {"files", R"(files = { "program.hex" = "tests/add.hex" })"},
      {"image", R"(image = ["tools.img", "../rtl"])"},
      {"logs", R"(logs = ["sim.log"])"},
      {"max_ticks", "max_ticks = 1_000_000_000"},
      {"max_time", "max_time = 5_000_000"},
      {"memory", R"(memory = "2G")"},
      {"name", R"(name = "add")"},
      {"outputs", R"(outputs = ["results.xml", "*.fst"])"},
      {"pass", R"(pass = "TEST PASSED")"},
      {"seeds", "seeds = 20, or seeds = [7, 99]"},
      {"timeout", "timeout = 3600"}};
  return kByKey;
}

Result<> CheckName(const std::string& name) {
  if (!TaskId::Parse(name)) return CheckTestName(name);
  return Fail(ErrorKind::kBadInput, "--task would take the name {} for a task's id; put a letter in it", Quoted(name));
}

// At the end it does no harm, since a glob also matches all that is in a folder.
Result<> CheckLog(const std::string& log) {
  if (!log.substr(0, log.find_last_not_of('*') + 1).contains("**")) return Value::CheckFileName(log);
  return Fail(ErrorKind::kBadInput,
              R"({} has **, but no star matches a slash; name a folder, or each depth, as in ["*.log", "*/*.log"])",
              Quoted(log));
}

Result<> Set(std::string_view key, const Value& value, ListFile::Section& section, std::optional<SharedBoot>& boot) {
  TestSetup& setup = section.setup;
  if (key == "args") setup.arguments = TRY(value.Texts(AnyText));
  if (key == "branch_at") boot = TRY(value.Boot());
  if (key == "clock") setup.clock = TRY(value.Text());
  if (key == "command") TRY(value.Command(section.command));
  if (key == "cost") setup.cost_seconds = TRY(value.Seconds(0));
  if (key == "cpus") section.command.cpus = TRY(value.Whole(1, CommandSetup::kMostCpus));
  if (key == "env") setup.environment = TRY(value.Environment());
  if (key == "excuse") setup.excuse = TRY(value.Pattern(CheckErrorPattern));
  if (key == "expect") section.expect = std::make_shared<std::vector<ListFile::NamedPath>>(TRY(value.Paths()));
  if (key == "fail") setup.fail = TRY(value.Pattern(CheckPattern));
  if (key == "files") section.files = TRY(value.Paths());
  if (key == "image") section.images = TRY(value.Images());
  if (key == "logs") setup.logs = TRY(value.Texts(CheckLog));
  if (key == "max_ticks") setup.max_ticks = TRY(value.Whole(1));
  if (key == "max_time") setup.max_time = TRY(value.Whole(1));
  if (key == "memory") setup.memory_bytes = TRY(value.Size());
  if (key == "name") section.name = TRY(value.Checked(CheckName));
  if (key == "outputs") section.command.outputs = TRY(value.Texts(CheckLog));
  if (key == "pass") setup.pass = TRY(value.Pattern(CheckPassPattern));
  if (key == "seeds") section.seeds = TRY(value.Seeds());
  if (key == "timeout") {
    const std::chrono::duration<double> time(TRY(value.Seconds(0.001)));
    setup.timeout = std::chrono::round<std::chrono::milliseconds>(time);
  }
  return {};
}

Result<> ReadSection(const toml::table& table, ListFile::Section& section, ListFile& file) {
  const bool is_top = &section == &file.top;
  section.line = (table.contains("name") ? *table.get("name") : table).source().begin.line;
  for (const auto& [key, node] : table) {
    if (is_top && (key == "test" || key == "waive")) continue;
    const std::uint32_t line = key.source().begin.line;
    const auto example = Examples().find(key.str());
    if (example == Examples().end()) {
      return file.Complain(line, fmt::format("unknown key {}; each test begins with [[test]], and the keys are {}",
                                             Quoted(key.str()), fmt::join(Examples() | std::views::keys, ", ")));
    }
    if (is_top && key == "name") return file.Complain(line, "'name' belongs to one test; put [[test]] above it");
    if (!is_top && key == "branch_at") {
      return file.Complain(line, "'branch_at' is for the whole list; move it above the first [[test]]");
    }
    section.key_lines[example->first] = line;
    TRY(Set(key.str(), Value(file, node, example->second), section, file.boot));
  }
  if (is_top || !section.name.empty()) return {};
  return file.Complain(section.line, R"(this test has no 'name'; add one, as in name = "add")");
}

}  // namespace

Result<ListFile> ListFile::Read(const std::filesystem::path& path) {
  const TomlFile toml = TRY(TomlFile::Parse(path, "check --tests"));
  ListFile file{.path = path};
  TRY(ReadSection(toml.root(), file.top, file));
  const toml::node* tests = toml.root().get("test");
  if (tests == nullptr || !tests->is_array_of_tables()) {
    return file.Complain(tests == nullptr ? 1 : tests->source().begin.line,
                         "the list has no tests; begin each with the line [[test]], in two pairs of brackets");
  }
  Section defaults = file.top;
  defaults.setup.arguments.clear();
  defaults.setup.environment.clear();
  defaults.files.clear();
  defaults.key_lines.clear();
  file.tests.reserve(tests->as_array()->size());
  std::uint64_t bytes = 0;
  for (const toml::node& test : *tests->as_array()) {
    Section& section = file.tests.emplace_back(defaults);
    TRY(ReadSection(*test.as_table(), section, file));
    TRY(file.CheckSize(section.line, bytes += Encode(section.setup, section.command).size()));
  }
  TRY(ReadWaivers(toml.root(), file));
  TRY(CheckKindsOfKeys(file));
  return file;
}

bool ListFile::HasCommands() const {
  return std::ranges::any_of(tests, [](const Section& test) { return !test.command.words.empty(); });
}

bool ListFile::HasVariables() const {
  const auto has_any = [](const Section& section) { return !section.setup.environment.empty(); };
  return has_any(top) || std::ranges::any_of(tests, has_any);
}

Result<> ListFile::CheckSize(std::uint32_t line, std::uint64_t bytes) const {
  if (bytes <= kMostListBytes) return {};
  return Complain(line, fmt::format("here the tests' arguments and files' names pass {} MiB; split the list into jobs",
                                    kMostListBytes >> 20));
}

std::unexpected<Error> ListFile::Complain(std::uint32_t line, std::string_view problem) const {
  return Fail(ErrorKind::kBadInput, "{}:{}: {}", path.native(), line, problem);
}

}  // namespace tine
