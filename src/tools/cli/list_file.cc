#include "tools/cli/list_file.h"

#include <fmt/ranges.h>

#include <CLI/App.hpp>
#include <deque>
#include <ranges>

#include "base/quoted.h"
#include "base/relative_name.h"
#include "cluster/config/toml_file.h"
#include "execute/task/pass_pattern.h"
#include "execute/task/variables.h"
#include "tools/cli/list_includes.h"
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
  Value(const ListFile& file, const ListFile::Source& source, const toml::node& node, std::string_view example)
      : file_(file), source_(source), node_(node), example_(example) {}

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
    for (const toml::node& element : *node_.as_array()) elements.emplace_back(file_, source_, element, example_);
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
      const Value value(file_, source_, node, example_);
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

  // An empty one is none, so that a test can do without the top's.
  Result<> Step(CommandSetup& step) const {
    step = {};
    const bool is_empty = node_.is_array() ? node_.as_array()->empty() : node_.value_exact<std::string>() == "";
    return is_empty ? Result<>() : Command(step);
  }

  // One path, or a list of them.
  Result<std::vector<ListFile::NamedPath>> PathList(std::size_t most) const {
    std::vector<ListFile::NamedPath> paths;
    for (const Value& value : node_.is_string() ? std::vector{*this} : TRY(Elements())) {
      paths.push_back({.path = TRY(value.Path()), .line = value.line()});
    }
    if (paths.size() <= most) return paths;
    return Needs(fmt::format("at most {} paths", most));
  }

  Result<Variables> Environment() const {
    if (!node_.is_table()) return Needs("names and values, in braces");
    Variables variables;
    for (const auto& [name, node] : *node_.as_table()) {
      const Value value(file_, source_, node, example_);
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
  std::uint32_t line() const { return source_.lines_before + node_.source().begin.line; }
  Result<std::filesystem::path> Path() const {
    const std::string path = TRY(Text());
    if (path.empty()) return Needs("a path that is not empty");
    return source_.path.parent_path() / path;
  }
  std::unexpected<Error> Needs(std::string_view what) const {
    const std::string_view key = example_.substr(0, example_.find(' '));
    return file_.Complain(line(), fmt::format("'{}' needs {}; write it as in {}", key, what, example_));
  }

  const ListFile& file_;
  const ListFile::Source& source_;
  const toml::node& node_;
  std::string_view example_;
};

const std::map<std::string_view, std::string_view>& Examples() {
  static const std::map<std::string_view, std::string_view> kByKey = {
      {"after", R"(after = "./compare.py trace.log")"},
      {"args", R"(args = ["+cycles=100", "+verbose"])"},
      {"before", R"(before = ["./generate.py", "--seed", "{seed}"])"},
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
      {"include", R"(include = ["common.toml", "alu/tests.toml"])"},
      {"logs", R"(logs = ["sim.log"])"},
      {"max_ticks", "max_ticks = 1_000_000_000"},
      {"max_time", "max_time = 5_000_000"},
      {"memory", R"(memory = "2G")"},
      {"name", R"(name = "add")"},
      {"outputs", R"(outputs = ["results.xml", "*.fst"])"},
      {"pass", R"(pass = "TEST PASSED")"},
      {"seeds", "seeds = 20, or seeds = [7, 99]"},
      {"tags", R"(tags = ["smoke", "alu"])"},
      {"timeout", "timeout = 3600"}};
  return kByKey;
}

Result<> CheckName(const std::string& name) {
  if (!TaskId::Parse(name)) return CheckTestName(name);
  return Fail(ErrorKind::kBadInput, "--task would take the name {} for a task's id; put a letter in it", Quoted(name));
}

Result<> CheckTag(const std::string& tag) {
  const auto is_plain = [](unsigned char byte) { return byte > ' ' && byte != ',' && byte != 0x7f; };
  if (!tag.empty() && std::ranges::all_of(tag, is_plain)) return {};
  return Fail(ErrorKind::kBadInput, R"({} is not one tag; give each its own quotes, as in tags = ["smoke", "alu"])",
              Quoted(tag));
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
  if (key == "after") TRY(value.Step(section.after));
  if (key == "args") setup.arguments = TRY(value.Texts(AnyText));
  if (key == "before") TRY(value.Step(section.before));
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
  if (key == "image") section.images = TRY(value.PathList(CommandSetup::kMostImages - 1));
  if (key == "logs") setup.logs = TRY(value.Texts(CheckLog));
  if (key == "max_ticks") setup.max_ticks = TRY(value.Whole(1));
  if (key == "max_time") setup.max_time = TRY(value.Whole(1));
  if (key == "memory") setup.memory_bytes = TRY(value.Size());
  if (key == "name") section.name = TRY(value.Checked(CheckName));
  if (key == "outputs") section.command.outputs = TRY(value.Texts(CheckLog));
  if (key == "pass") setup.pass = TRY(value.Pattern(CheckPassPattern));
  if (key == "seeds") section.seeds = TRY(value.Seeds());
  if (key == "tags") std::ranges::copy(TRY(value.Texts(CheckTag)), std::inserter(section.tags, section.tags.end()));
  if (key == "timeout") {
    const std::chrono::duration<double> time(TRY(value.Seconds(0.001)));
    setup.timeout = std::chrono::round<std::chrono::milliseconds>(time);
  }
  return {};
}

// Reads a list, and the files that it includes.
class Reader {
 public:
  explicit Reader(ListFile& file) : file_(file) {}

  Result<> ReadAll() {
    File* list = TRY(Open(file_.path, "check --tests"));
    if (KeptTests::IsIn(list->toml)) {
      file_.kept = TRY(KeptTests::Read(list->toml, file_.path));
      const std::string remedy = "check 'from' in " + file_.path.native();
      list = TRY(Open(file_.path = file_.kept->from, remedy));
    }
    TRY(OpenIncluded(*list));
    TRY(ReadWithTests(*list, ListFile::Section()));
    if (file_.tests.empty()) return ComplainOfTests(list->source.lines_before + 1);
    for (const File& each : files_) TRY(ReadWaivers(each.toml.root(), each.source.lines_before, file_));
    return {};
  }

 private:
  static constexpr std::size_t kMostFiles = 10'000;

  struct File {
    ListFile::Source source;
    TomlFile toml;
    const File* includer = nullptr;
    std::vector<const File*> included;
    bool brings_tests = false;  // Its own, or those of a file that it includes.

    bool has_tests() const { return toml.root().contains("test"); }
    std::uint32_t LineOf(const auto& part) const { return source.lines_before + part.source().begin.line; }
  };

  Result<File*> Open(const std::filesystem::path& path, std::string_view remedy) {
    if (files_.size() == kMostFiles) {
      return Fail(ErrorKind::kBadInput, "here the list has included {} files; split it into jobs", kMostFiles);
    }
    File& opened = files_.emplace_back(ListFile::Source{path, lines_}, TRY(TomlFile::Parse(path, remedy)));
    file_.sources.push_back(opened.source);
    lines_ += std::max(1U, opened.toml.root().source().end.line);
    return &opened;
  }

  Result<File*> Include(const ListFile::NamedPath& named, const File& includer) {
    for (const File* above = &includer; above != nullptr; above = above->includer) {
      if (std::error_code ignored; !std::filesystem::equivalent(above->source.path, named.path, ignored)) continue;
      return file_.Complain(named.line, fmt::format("with this, {} includes itself", named.path.native()));
    }
    File* included = TRY(file_.At(named.line, Open(named.path, "check this 'include'")));
    included->includer = &includer;
    return included;
  }

  Result<> OpenIncluded(File& from) {
    from.brings_tests = from.has_tests();
    const toml::node* names = from.toml.root().get("include");
    if (names == nullptr) return {};
    const Value value(file_, from.source, *names, Examples().at("include"));
    for (const ListFile::NamedPath& named : TRY(value.PathList(kMostFiles))) {
      File* included = TRY(Include(named, from));
      TRY(OpenIncluded(*included));
      from.included.push_back(included);
      from.brings_tests |= included->brings_tests;
    }
    return CheckWhoseKeys(from, from.LineOf(*names));
  }

  // A file that has keys, and only others' tests, is a list. Beside other tests, it may be meant as their defaults too.
  Result<> CheckWhoseKeys(const File& from, std::uint32_t line) const {
    const auto is_key = [](const auto& entry) { return entry.first != "include" && entry.first != "waive"; };
    const auto is_both = [&](const File* file) {
      return file->brings_tests && !file->has_tests() &&
             std::any_of(file->toml.root().begin(), file->toml.root().end(), is_key);
    };
    const auto both = std::ranges::find_if(from.included, is_both);
    const auto has_sections = [](const File* file) { return file->toml.root()["test"].is_array_of_tables(); };
    if (both == from.included.end()) return {};
    if (!has_sections(&from) && std::ranges::none_of(from.included, has_sections)) return {};
    return file_.Complain(
        line,
        fmt::format("{} has keys, and only the tests that it includes, so are those keys for this file's other "
                    "tests too? If so, include its tests here, and not there; if not, add the line test = [] to it",
                    (*both)->source.path.native()));
  }

  // The top of a file lies over `top`, and over those of the files that it includes which bring no tests. It adds the
  // others to `lists`.
  Result<ListFile::Section> ReadTop(const File& from, ListFile::Section top, std::vector<const File*>& lists) {
    for (const File* included : from.included) {
      if (included->brings_tests) {
        lists.push_back(included);
      } else {
        top = TRY(ReadTop(*included, std::move(top), lists));
      }
    }
    ListFile::Section own = DefaultsFrom(top);
    TRY(ReadSection(from, from.toml.root(), own));
    AddLowerTop(top, own);
    return own;
  }

  Result<> ReadWithTests(const File& from, const ListFile::Section& lower) {
    std::vector<const File*> lists;
    ListFile::Section top = TRY(ReadTop(from, lower, lists));
    top.top = file_.tops.size();
    file_.tops.push_back(top);
    for (const File* list : lists) TRY(ReadWithTests(*list, top));

    const toml::node* tests = from.toml.root().get("test");
    if (tests == nullptr || (tests->is_array() && tests->as_array()->empty())) return {};
    if (!tests->is_array_of_tables()) return ComplainOfTests(from.LineOf(*tests));
    const ListFile::Section defaults = DefaultsFrom(top);
    if (file_.tests.empty()) file_.tests.reserve(tests->as_array()->size());
    for (const toml::node& test : *tests->as_array()) {
      ListFile::Section& section = file_.tests.emplace_back(defaults);
      TRY(ReadSection(from, *test.as_table(), section));
      bytes_ += Encode(section.setup, section.command, section.before.words, section.after.words).size();
      TRY(file_.CheckSize(section.line, bytes_));
    }
    return {};
  }

  Result<> ReadSection(const File& from, const toml::table& table, ListFile::Section& section) {
    const bool is_top = &table == &from.toml.root();
    section.line = from.LineOf(table.contains("name") ? *table.get("name") : table);
    for (const auto& [key, node] : table) {
      if (is_top && (key == "test" || key == "waive")) continue;
      const std::uint32_t line = from.LineOf(key);
      const auto example = Examples().find(key.str());
      if (example == Examples().end()) {
        return file_.Complain(line, fmt::format("unknown key {}; each test begins with [[test]], and the keys are {}",
                                                Quoted(key.str()), fmt::join(Examples() | std::views::keys, ", ")));
      }
      if (is_top && key == "name") return file_.Complain(line, "'name' belongs to one test; put [[test]] above it");
      if (!is_top && (key == "branch_at" || key == "include")) {
        return file_.Complain(line,
                              fmt::format("'{}' is for the whole list; move it above the first [[test]]", key.str()));
      }
      section.key_lines[example->first] = line;
      TRY(Set(key.str(), Value(file_, from.source, node, example->second), section, file_.boot));
    }
    if (is_top || !section.name.empty()) return {};
    return file_.Complain(section.line, R"(this test has no 'name'; add one, as in name = "add")");
  }

  std::unexpected<Error> ComplainOfTests(std::uint32_t line) const {
    return file_.Complain(line, "the list has no tests; begin each with the line [[test]], in two pairs of brackets");
  }

  ListFile& file_;
  std::deque<File> files_;
  std::uint32_t lines_ = 0;
  std::uint64_t bytes_ = 0;
};

}  // namespace

Result<ListFile> ListFile::Read(const std::filesystem::path& path) {
  ListFile file{.path = path};
  TRY(Reader(file).ReadAll());
  TRY(CheckKindsOfKeys(file));
  return file;
}

bool ListFile::HasCommands() const { return std::ranges::any_of(tests, &Section::has_commands); }

bool ListFile::HasVariables() const {
  const auto has_any = [](const Section& section) { return !section.setup.environment.empty(); };
  return (kept && !kept->environment.empty()) || std::ranges::any_of(tops, has_any) ||
         std::ranges::any_of(tests, has_any);
}

Result<> ListFile::CheckSize(std::uint32_t line, std::uint64_t bytes) const {
  if (bytes <= kMostListBytes) return {};
  return Complain(line, fmt::format("here the tests' arguments and files' names pass {} MiB; split the list into jobs",
                                    kMostListBytes >> 20));
}

std::unexpected<Error> ListFile::Complain(std::uint32_t line, std::string_view problem) const {
  const Source& source = SourceOf(line);
  return Fail(ErrorKind::kBadInput, "{}:{}: {}", source.path.native(), line - source.lines_before, problem);
}

std::string ListFile::DescribeLine(std::uint32_t line, std::uint32_t seen_from) const {
  const Source& source = SourceOf(line);
  const std::string text = fmt::format("line {}", line - source.lines_before);
  return &source == &SourceOf(seen_from) ? text : fmt::format("{} of {}", text, source.path.native());
}

const ListFile::Source& ListFile::SourceOf(std::uint32_t line) const {
  return *std::prev(std::ranges::lower_bound(sources, std::max(line, 1U), {}, &Source::lines_before));
}

}  // namespace tine
