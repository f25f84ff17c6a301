// The files can be far larger than memory, so each node is pruned as it ends.
#include "execute/rtl/tree.h"

#include <expat.h>
#include <re2/re2.h>

#include <fstream>
#include <nlohmann/json.hpp>
#include <set>

#include "execute/rtl/generated_code.h"

namespace tine {
namespace {

namespace fs = std::filesystem;
using Files = std::map<std::string, std::string>;

// Earlier ones write the tree only in a format for debugging, and name its files only in XML.
constexpr std::uint32_t kFirstVersionWithJson = 5024;

std::unexpected<Error> FailAsUnreadable() { return Fail(ErrorKind::kBadInput, "Verilator's tree cannot be read"); }

// Of "32'shfffffffd" or "?32?sh4". Verilator takes a bound's lowest 32 bits as signed.
std::optional<std::int32_t> NumberOf(const std::string& constant) {
  static const RE2 kNumber(R"(\??(\d+)['?](s?)h([0-9a-f]+))");
  std::uint32_t bits = 0;
  std::string sign;
  std::uint64_t value = 0;
  if (!RE2::FullMatch(constant, kNumber, &bits, &sign, RE2::Hex(&value)) || bits == 0) return std::nullopt;
  if (!sign.empty() && bits < 32 && (value >> (bits - 1) & 1) != 0) value |= UINT64_MAX << bits;
  return static_cast<std::int32_t>(value);
}

std::string Lowered(std::string text) {
  std::ranges::transform(text, text.begin(), [](unsigned char each) { return std::tolower(each); });
  return text;
}

class TreeBuilder {
 public:
  struct OpenNode : TreeNode {
    TreeReference reference;            // Which it is, if it is one.
    std::vector<std::int32_t> numbers;  // Of its constant operands.
    std::set<TreeName> reads;           // By its operands, but for those in statements that have used them up.
    std::set<TreeName> events;          // That its statements wait for.
    bool is_reset = false;              // It is Verilator's own first assignment.
  };

  void Begin() { open_.emplace_back(); }
  OpenNode& node() { return open_.back(); }
  std::size_t depth() const { return open_.size() - 1; }

  void End() {
    OpenNode ended = std::move(open_.back());
    open_.pop_back();
    const std::string& kind = ended.kind;
    if (kind == "const" && (node().kind == "range" || node().kind == "arraysel")) {
      if (const std::optional<std::int32_t> number = NumberOf(ended.name)) node().numbers.push_back(*number);
    }
    if (kind == "range" && ended.numbers.size() == 2) node().ranges.emplace_back(ended.numbers[0], ended.numbers[1]);
    node().is_reset |= kind == "creset";
    SettleReferences(ended);
    SettleFlows(ended);
    if (!IsKept(ended)) {
      (kind == "sentree" ? node().events : node().reads).merge(ended.reads);
      std::ranges::move(ended.flows, std::back_inserter(node().flows));
      std::ranges::move(ended.children, std::back_inserter(node().children));
      std::ranges::move(ended.references, std::back_inserter(node().references));
      return;
    }
    if (!kind.ends_with("dtype")) std::ranges::sort(ended.children, {}, &TreeNode::name);
    node().children.push_back(std::move(static_cast<TreeNode&>(ended)));
  }

  Result<TreeNode> Finish() {
    while (depth() > 0) End();
    if (node().children.size() != 1 || node().children[0].kind != "netlist") return FailAsUnreadable();
    return std::move(node().children[0]);
  }

 private:
  static bool IsKept(const TreeNode& ended) {
    constexpr auto kNamed =
        std::to_array<std::string_view>({"netlist", "module", "primitive", "iface", "package", "class", "cell", "begin",
                                         "genblock", "fork", "task", "func", "clocking", "var"});
    if (ended.kind == "pin" || ended.kind == "clockingitem") return !ended.references.empty();
    return ended.kind.ends_with("dtype") || (!ended.name.empty() && std::ranges::count(kNamed, ended.kind) != 0);
  }

  void SettleReferences(OpenNode& ended) const {
    std::vector<TreeReference>& inner = ended.references;
    TreeReference& own = ended.reference;
    const bool is_member = ended.kind == "membersel";
    // What leads to the handle may be marked as written too.
    if (is_member) own.is_written |= std::erase_if(inner, std::mem_fn(&TreeReference::is_written)) > 0;
    if (is_member || ended.kind == "varref" || ended.kind == "varxref") {
      own.variable = ended.target;
      own.name = ended.name.substr(0, ended.name.find("__Viftop"));
      own.is_through_handle = is_member;
      if (!own.is_written) ended.reads.insert(own);
      if (own.is_written || std::ranges::count(open_, "pin", &TreeNode::kind) != 0) inner.push_back(std::move(own));
    }
    if (ended.kind == "arraysel" && inner.size() == 1 && ended.numbers.size() == 1)
      inner[0].position = ended.numbers[0];
    if (ended.kind == "structsel") {
      for (TreeReference& each : inner) each.member += "." + ended.name;
    }
    if (ended.is_reset) inner.clear();
  }

  static void AddSources(TreeNode& node, const std::set<TreeName>& sources, bool are_events) {
    for (TreeFlow& flow : node.flows) {
      if (are_events || !flow.is_delayed) flow.sources.insert(flow.sources.end(), sources.begin(), sources.end());
    }
    for (TreeNode& block : node.children) AddSources(block, sources, are_events);
  }

  static void SettleFlows(OpenNode& ended) {
    constexpr auto kConditional =
        std::to_array<std::string_view>({"if", "case", "caseitem", "while", "loop", "repeat"});
    const std::string& kind = ended.kind;
    const bool assigns = kind.starts_with("assign") || kind == "taskref";
    if (assigns && !ended.references.empty()) {
      ended.flows.push_back({{ended.references.begin(), ended.references.end()}, {}, kind == "assigndly"});
    }
    if (assigns || std::ranges::count(kConditional, kind) != 0)
      AddSources(ended, std::exchange(ended.reads, {}), /*are_events=*/false);
    if (!ended.events.empty()) AddSources(ended, ended.events, /*are_events=*/true);
    if (kind == "display") ended.reads.clear();
    if (kind == "func" || kind == "task") ended.flows.clear();
  }

  std::vector<OpenNode> open_{1};
};

// Verilator writes a string's bytes as C would, which need not be JSON. No name that is looked for has an escape.
struct Plain {
  using iterator_category = std::input_iterator_tag;  // NOLINTBEGIN(readability-identifier-naming)
  using value_type = char;
  using difference_type = std::ptrdiff_t;
  using pointer = const char*;
  using reference = char;  // NOLINTEND(readability-identifier-naming)
  char operator*() const { return *at == '\\' || *at < 0 ? '?' : std::max(*at, ' '); }
  Plain& operator++() {
    if (*at == '\\') ++at;
    ++at;
    return *this;
  }
  bool operator==(const Plain&) const = default;
  std::istreambuf_iterator<char> at;
};

void AddRangeOfVector(const std::string& text, TreeNode& node) {
  static const RE2 kRange(R"((-?\d+):(-?\d+))");
  RtlBounds bounds;
  if (node.kind == "basicdtype" && RE2::PartialMatch(text, kRange, &bounds.left, &bounds.right)) node.ranges = {bounds};
}

class JsonReader final : public nlohmann::json_sax<nlohmann::json> {
 public:
  TreeBuilder& tree() { return tree_; }

  bool start_object(std::size_t /*size*/) override {
    tree_.Begin();
    return true;
  }
  bool end_object() override {
    tree_.End();
    return true;
  }
  bool key(std::string& name) override {
    key_ = name;
    return true;
  }
  bool string(std::string& value) override {
    static const RE2 kPlace(R"(^([a-z]+),(\d+))");
    constexpr auto kLinks = std::to_array<std::string_view>({"refDTypep", "modp", "varp", "modVarp"});
    TreeBuilder::OpenNode& node = tree_.node();
    if (key_ == "type" && node.kind.empty()) node.kind = Lowered(value);
    if (key_ == "name") node.name = value;
    if (key_ == "addr") node.id = value;
    if (key_ == "range") AddRangeOfVector(value, node);
    if (key_ == "loc") RE2::PartialMatch(value, kPlace, &node.reference.file, &node.reference.line);
    if (key_ == "dotted") node.reference.path = Unescaped(value);
    if (key_ == "direction") node.is_two_way = value == "INOUT" || value == "REF";
    if (key_ == "access") node.reference.is_written = value.contains('W');
    if (value != "UNLINKED" && (std::ranges::count(kLinks, key_) != 0 || (key_ == "dtypep" && node.target.empty())))
      node.target = value;
    return true;
  }
  bool boolean(bool value) override {
    if (key_ == "packed") tree_.node().is_packed = value;
    return true;
  }
  bool parse_error(std::size_t /*at*/, const std::string& /*token*/,
                   const nlohmann::json::exception& /*error*/) override {
    return false;
  }

  bool null() override { return true; }
  bool number_integer(number_integer_t /*value*/) override { return true; }
  bool number_unsigned(number_unsigned_t /*value*/) override { return true; }
  bool number_float(number_float_t /*value*/, const std::string& /*text*/) override { return true; }
  bool binary(binary_t& /*value*/) override { return true; }
  bool start_array(std::size_t /*size*/) override { return true; }
  bool end_array() override { return true; }

 private:
  TreeBuilder tree_;
  std::string key_;
};

Result<TreeNode> ReadJsonTree(std::ifstream text) {
  JsonReader reader;
  if (!nlohmann::json::sax_parse(Plain{text}, Plain(), &reader)) return FailAsUnreadable();
  return reader.tree().Finish();
}

Files ReadJsonFiles(std::ifstream text) {
  const auto meta = nlohmann::json::parse(Plain{text}, Plain(), nullptr, /*allow_exceptions=*/false);
  Files files;
  if (!meta.contains("files")) return files;
  for (const auto& [letters, file] : meta["files"].items()) files[letters] = file.value("filename", "");
  return files;
}

// `text` is what follows the node's place, as in " @dt=0x7a3a0@(w8)  data [LV] => .=port VAR 0x83c20 {c5bc} ...".
void DescribeDumpedNode(const std::string& text, TreeBuilder::OpenNode& node) {
  static const RE2 kLink(R"((.*?) (?:->|=>|<-|<=>) (?:\.=(\S+) )?(?:\w+ (0x\w+))?)", RE2::Latin1);
  static const RE2 kName(R"(  (\S+))", RE2::Latin1);
  static const RE2 kType(R"( @dt=(0x\w+))", RE2::Latin1);
  static const RE2 kInnerType(R"( refdt=(0x\w+))", RE2::Latin1);
  static const RE2 kTwoWay(R"(\S (?:INOUT|REF) )", RE2::Latin1);
  std::string own = text;
  std::string path;
  RE2::PartialMatch(text, kLink, &own, &path, &node.target);
  RE2::PartialMatch(own, kName, &node.name);
  node.name = Unescaped(node.name);
  node.reference.path = Unescaped(path);
  node.reference.is_written = own.contains(" [LV]") || own.contains(" [LRV]");
  node.is_packed = own.contains(" [PACKED]");
  node.is_two_way = RE2::PartialMatch(own, kTwoWay);
  if (node.kind == "var" || node.kind.ends_with("dtype"))
    RE2::PartialMatch(own, kInnerType, &node.target) || RE2::PartialMatch(own, kType, &node.target);
  if (own.contains(" range=")) AddRangeOfVector(own.substr(own.find(" range=")), node);
}

// A line starts with a number for each ancestor, as in "1:2:2: VARREF 0x8af60 {c17ao}".
Result<TreeNode> ReadDumpedTree(std::ifstream text) {
  static const RE2 kStart(R"( +([\d:]*) (\w+) (0x\w+)[^{]*\{([a-z]+)(\d+)[a-z]*\})", RE2::Latin1);
  TreeBuilder tree;
  for (std::string line, ancestors, kind; std::getline(text, line);) {
    re2::StringPiece rest = line;
    TreeBuilder::OpenNode node;
    if (!RE2::Consume(&rest, kStart, &ancestors, &kind, &node.id, &node.reference.file, &node.reference.line)) continue;
    node.kind = Lowered(kind);
    DescribeDumpedNode(std::string(rest), node);
    while (std::cmp_greater(tree.depth(), std::ranges::count(ancestors, ':'))) tree.End();
    tree.Begin();
    tree.node() = std::move(node);
  }
  return tree.Finish();
}

// They come first, and nothing else of it is needed.
Files ReadXmlFiles(std::ifstream text) {
  struct Reader {
    XML_Parser parser = XML_ParserCreate("ISO-8859-1");
    Files files;
  } reader;
  XML_SetUserData(reader.parser, &reader);
  XML_SetStartElementHandler(reader.parser, [](void* data, const char* element, const char** attributes) {
    auto& [parser, files] = *static_cast<Reader*>(data);
    Files values;
    for (; *attributes != nullptr; attributes += 2) values[attributes[0]] = attributes[1];
    if (element == std::string_view("file")) files[values["id"]] = values["filename"];
    if (element == std::string_view("module_files")) XML_StopParser(parser, /*resumable=*/XML_FALSE);
  });
  for (std::string line; std::getline(text, line);) {
    if (XML_Parse(reader.parser, line.data(), static_cast<int>(line.size()), /*isFinal=*/0) != XML_STATUS_OK) break;
  }
  XML_ParserFree(reader.parser);
  return reader.files;
}

// Each keeps the fewest last parts that no other ends with: "top.sv", but "alu/core.sv" beside "fpu/core.sv".
void ShortenPaths(Files& files) {
  const auto endings_of = [](const fs::path& path) {
    std::vector<std::string> endings;
    for (auto part = path.end(); part != path.begin();) {
      --part;
      endings.push_back(endings.empty() ? *part : *part / endings.back());
    }
    return endings;
  };
  std::map<std::string, std::set<std::string>> paths_by_ending;
  for (auto& [letters, path] : files) {
    path = fs::path(path).lexically_normal();
    for (const std::string& ending : endings_of(path)) paths_by_ending[ending].insert(path);
  }
  for (auto& [letters, path] : files) {
    const std::vector<std::string> endings = endings_of(path);
    const auto own = std::ranges::find_if(endings, [&](const auto& each) { return paths_by_ending[each].size() == 1; });
    if (own != endings.end()) path = *own;
  }
}

}  // namespace

std::vector<std::string> OptionsForTree(std::uint32_t version) {
  if (version < kFirstVersionWithJson) return {"--dumpi-V3Width", "3", "--debug-check"};
  return {"--dumpi-V3Width", "3", "--dumpi-tree-json", "1"};
}

Result<DesignTree> ReadTree(const fs::path& folder, std::uint32_t version) {
  const auto open = [&](std::string_view ending) { return std::ifstream(FileEndingWith(folder, ending)); };
  const bool has_json = version >= kFirstVersionWithJson;
  DesignTree tree = {.version = version};
  tree.root = TRY(has_json ? ReadJsonTree(open("_width.tree.json")) : ReadDumpedTree(open("_width.tree")));
  tree.files = has_json ? ReadJsonFiles(open(".tree.meta.json")) : ReadXmlFiles(open(".xml"));
  if (tree.files.empty()) return FailAsUnreadable();
  ShortenPaths(tree.files);
  return tree;
}

fs::path FileEndingWith(const fs::path& folder, std::string_view ending) {
  std::error_code error;
  for (const fs::path& file : fs::recursive_directory_iterator(folder, error)) {
    if (file.native().ends_with(ending)) return file;
  }
  return {};
}

}  // namespace tine
