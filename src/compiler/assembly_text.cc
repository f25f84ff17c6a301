#include "compiler/assembly_text.h"

#include <llvm/ADT/SmallVector.h>
#include <llvm/Support/Regex.h>

#include <algorithm>
#include <set>
#include <vector>

#include "abi/ticks.h"

namespace tine {
namespace {

// It changes no flag and no register, and uses no stack. The swaps bring the counter's sign into the low byte.
constexpr char kTick[] =
    "movq %rcx, __tine_saved_register(%rip); movq __tine_work_left(%rip), %rcx; leaq -64(%rcx), %rcx\n"
    "movq %rcx, __tine_work_left(%rip); bswapq %rcx; movsbq %cl, %rcx; bswapq %rcx; movzbl %cl, %ecx\n"
    "jrcxz 71937f; call __tine_out_of_ticks_unaligned; ud2\n"
    "71937: movq __tine_saved_register(%rip), %rcx\n";
static_assert(abi::kWorkPerTick == 64);

// Follows a text, to tell whether it has come to code that may grow. Elsewhere its bytes may be read, as those of a
// program for a simulated processor are, or be found by arithmetic, as in a table of stubs.
class Place {
 public:
  Place(llvm::StringRef text, bool is_inline) : is_inline_(is_inline) {
    const llvm::Regex type("[.]type[ \t]+([a-z_][a-z_0-9]*)[ \t,]+[@%]function", llvm::Regex::IgnoreCase);
    for (llvm::SmallVector<llvm::StringRef, 2> parts; !is_inline && type.match(text, &parts);) {
      functions_.insert(parts[1]);
      text = text.substr(parts[0].end() - text.begin());
    }
  }

  bool may_grow() const { return is_text_ && (is_inline_ || is_in_function_); }

  void Pass(llvm::StringRef text) {
    for (llvm::SmallVector<llvm::StringRef, 8> parts; landmark_.match(text, &parts);) {
      const llvm::StringRef directive = parts[3], label = parts[5];
      if (!directive.empty()) {
        is_text_ = Matches(directive, "^(text|popsection|previous)|[ \t][.]text");
      } else if (!label.empty()) {
        is_in_function_ |= functions_.contains(label);
      } else {
        is_in_function_ = false;
      }
      text = text.substr(parts[2].end() - text.begin());
    }
  }

 private:
  // A change of section, a label, or the first way out of a function.
  const llvm::Regex landmark_{
      "(^|[;:\n])[ \t]*([.](text|popsection|previous|data|bss|rodata|(push)?section[ \t]+[.a-z_]+)|"
      "([a-z_][a-z_0-9]*):|ret|ud2|hlt|jmpq?[ \t]+([a-z_]|[0-9]+b))",
      llvm::Regex::IgnoreCase};
  std::set<llvm::StringRef> functions_;
  bool is_inline_;
  bool is_text_ = true;
  bool is_in_function_ = false;
};

// Where each jump backwards begins, in order.
std::vector<std::size_t> PlacesForTicks(const llvm::StringRef whole, bool is_inline) {
  if (whole.contains(".intel_syntax")) return {};
  // These reach only 127 bytes, which the added code could pass.
  if (Matches(whole, "(^|[^.a-z_0-9])(loopn?[ez]?|j[er]cxz)[ \t]+[^:]")) return {};
  // These may depend on where each instruction lies, as a table of jumps does; or the text may be only a string.
  if (Matches(whole, "jmpq?[ \t]*[*]|[^.a-z_0-9][.][ \t]*[-+]|[.]org|[.]code(16|32)|\"")) return {};
  if (Matches(whole, "[^.a-z_0-9][0-9]+[bf][ \t]*[-+(]")) return {};  // Its own address, or a distance.
  Place place(whole, is_inline);
  const llvm::Regex jump("(^|[;:\n])[ \t]*(j[a-z]+[ \t]+([^ \t\n;#]+))", llvm::Regex::IgnoreCase);
  std::vector<std::size_t> places;
  llvm::SmallVector<llvm::StringRef, 4> parts;
  for (llvm::StringRef text = whole; jump.match(text, &parts); text = text.substr(parts[2].end() - text.begin())) {
    place.Pass(text.take_front(parts[2].begin() - text.begin()));
    const llvm::StringRef before = whole.take_front(parts[2].begin() - whole.begin());
    const bool is_comment = before.substr(before.rfind('\n') + 1).contains('#');
    const bool goes_back = Matches(parts[3], "^[0-9]+b$") || before.contains(parts[3].str() + ":");
    if (goes_back && !is_comment && place.may_grow()) places.push_back(before.size());
    place.Pass(parts[2]);
  }
  return places;
}

std::string Inserted(llvm::StringRef text, const std::vector<std::size_t>& places, llvm::StringRef addition) {
  std::string result;
  std::size_t from = 0;
  for (const std::size_t place : places) {
    result.append(text.slice(from, place)).append(addition);
    from = place;
  }
  return result.append(text.substr(from));
}

// With spaces in place of its comments, its `.size`s, and the strings that only name a file or describe a section.
std::string Blanked(llvm::StringRef file) {
  std::string text = file.str();
  for (std::size_t at = 0, line = 0; at < file.size();) {
    const llvm::StringRef rest = file.substr(at);
    std::size_t end = at;
    if (rest.starts_with("#") || rest.starts_with("//")) end = file.find('\n', at);
    if (rest.starts_with(".size ") || rest.starts_with(".size\t")) end = file.find_first_of(";\n", at);
    if (rest.starts_with("/*")) end = std::min(file.find("*/", at + 2), file.size()) + 2;
    if (rest.starts_with("\"")) {
      if (!Matches(file.slice(line, at), "(^|;)[ \t]*[.]((push)?section|file|ident)[ \t][^;]*$")) break;
      end = std::min(file.find('"', at + 1), file.size()) + 1;
    }
    if (rest.starts_with("\n")) line = at + 1;
    if (end == at) ++at;
    for (; at < std::min(end, file.size()); ++at) text[at] = file[at] == '\n' ? '\n' : ' ';
  }
  return text;
}

// Such a label may mark the end of code that is copied, or otherwise read.
bool ExportsBareLabel(llvm::StringRef text) {
  const llvm::Regex directive("[.](globa?l|weak|type)[ \t]+([^;\n]*)", llvm::Regex::IgnoreCase);
  std::set<llvm::StringRef> exported, typed;
  for (llvm::SmallVector<llvm::StringRef, 3> parts; directive.match(text, &parts);) {
    llvm::SmallVector<llvm::StringRef> names;
    parts[2].split(names, ',');
    const bool is_type = parts[1].equals_insensitive("type");
    for (const llvm::StringRef name : names) (is_type ? typed : exported).insert(name.trim());
    text = text.substr(parts[0].end() - text.begin());
  }
  return !std::ranges::includes(typed, exported);
}

}  // namespace

bool Matches(llvm::StringRef text, const std::string& pattern) {
  return llvm::Regex(pattern, llvm::Regex::IgnoreCase).match(text);
}

std::string WithTicks(llvm::StringRef text, bool is_inline) {
  return Inserted(text, PlacesForTicks(text, is_inline), kTick);
}

std::optional<std::string> FileWithTicks(llvm::StringRef file) {
  if (file.contains("__tine_work_left")) return std::nullopt;  // Our own compiler wrote it.
  const std::string text = Blanked(file);
  if (ExportsBareLabel(text)) return std::nullopt;
  // A jump that is spelt in bytes would not be moved, nor would a place that is found from a label by adding.
  if (Matches(text,
              "[.]byte[ \t]+(0x0f[ \t,]+0x8|0x(7[0-9a-f]|e[0-389b]))|"
              "(j[a-z]+|callq?)[ \t]+[.a-z_0-9]+[ \t]*[-+]|callq?[ \t]*[*]")) {
    return std::nullopt;
  }
  const std::vector<std::size_t> places = PlacesForTicks(text, /*is_inline=*/false);
  if (places.empty()) return std::nullopt;
  std::string on_one_line = kTick;
  std::ranges::replace(on_one_line, '\n', ';');
  return Inserted(file, places, on_one_line);
}

}  // namespace tine
