#include "toolchain/compiler/assembly_text.h"

#include <llvm/ADT/SmallVector.h>
#include <llvm/ADT/StringExtras.h>
#include <llvm/Support/Regex.h>

#include <set>
#include <vector>

#include "abi/ticks.h"

namespace tine {
namespace {

// It changes no flag and no register, and uses no stack. The swaps bring a counter's sign into the low byte. No call
// could return with the flags, so at the end of a slice it draws on the reserve.
constexpr char kTick[] =
    "movq %rcx, __tine_saved_register(%rip); movq __tine_work_left(%rip), %rcx; leaq -64(%rcx), %rcx\n"
    "movq %rcx, __tine_work_left(%rip); bswapq %rcx; movsbq %cl, %rcx; bswapq %rcx; movzbl %cl, %ecx\n"
    "jrcxz 71937f; leaq 0, %rcx; movq %rcx, __tine_work_left(%rip)\n"
    "movq __tine_work_in_reserve(%rip), %rcx; leaq -64(%rcx), %rcx\n"
    "movq %rcx, __tine_work_in_reserve(%rip); bswapq %rcx; movsbq %cl, %rcx; bswapq %rcx; movzbl %cl, %ecx\n"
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

// With spaces in their place, so that all else stays where it was. A quoted character becomes a harmless one.
std::string WithoutComments(llvm::StringRef assembly) {
  std::string text = assembly.str();
  bool is_in_string = false;
  for (std::size_t at = 0; at < text.size(); ++at) {
    const llvm::StringRef rest = assembly.substr(at);
    std::size_t comment_bytes = 0;
    if (rest[0] == '\\' || (!is_in_string && rest[0] == '\'')) {
      at += rest.starts_with("'\\") ? 2 : 1;
      if (rest[0] == '\'' && at < text.size()) text[at] = '0';
      if (rest[0] == '\'' && assembly.substr(at + 1).starts_with("'")) ++at;
    } else if (rest[0] == '"') {
      is_in_string = !is_in_string;
    } else if (!is_in_string && (rest[0] == '#' || rest.starts_with("//"))) {
      comment_bytes = std::min(rest.find('\n'), rest.size());
    } else if (!is_in_string && rest.starts_with("/*") && rest.find("*/", 2) != rest.npos) {
      comment_bytes = rest.find("*/", 2) + 2;
    }
    if (comment_bytes == 0) continue;
    text.replace(at, comment_bytes, comment_bytes, ' ');
    at += comment_bytes - 1;
  }
  return text;
}

// Without what LLVM puts in the place of `%=`.
std::string WithPlainNames(llvm::StringRef assembly) {
  llvm::SmallVector<llvm::StringRef> pieces;
  assembly.split(pieces, "${:uid}");
  return llvm::join(pieces, "_");
}

// Where each jump backwards begins, in order.
std::vector<std::size_t> PlacesForTicks(const llvm::StringRef whole, bool is_inline) {
  if (whole.contains(".intel_syntax")) return {};
  // These reach only 127 bytes, which the added code could pass.
  if (Matches(whole, "(^|[^.a-z_0-9])(loopn?[ez]?|j[er]cxz)[ \t]+[^:]")) return {};
  // These may depend on where each instruction lies, as a table of jumps does; or the text may be only a string.
  if (Matches(whole, "jmpq?[ \t]*[*]|[^.a-z_0-9][.]([^.a-z_0-9]|$)|[.]org|[.]code(16|32)|\"")) return {};
  // Its own address, or a distance.
  if (Matches(whole, "[^.a-z_0-9][0-9]+[bf][ \t]*[-+()]|([-+$=,]|callq?)[ \t]*[0-9]+[bf]([^a-z_0-9]|$)")) return {};
  if (Matches(whole, "[ \t,]([-+]?[0-9][0-9a-fx]*)?[(]%rip")) return {};
  // Bytes may spell a jump over the added code.
  if (Matches(whole, "[.]([248]?byte|short|value|word|int|long|quad|octa|fill|dc[.a-z]*)[ \t]")) return {};
  // A call of the next line gives its address. What a macro makes may be measured where it is used.
  if (Matches(WithPlainNames(whole), "callq?[ \t]+[.a-z_0-9]+[; \t\n]+[.a-z_0-9]+[ \t]*:|[.](macro|irpc?)[ \t]"))
    return {};
  Place place(whole, is_inline);
  const llvm::Regex jump("(^|[;:\n])[ \t]*(j[a-z]+[ \t]+([^ \t\n;]+))", llvm::Regex::IgnoreCase);
  std::vector<std::size_t> places;
  llvm::SmallVector<llvm::StringRef, 4> parts;
  for (llvm::StringRef text = whole; jump.match(text, &parts); text = text.substr(parts[2].end() - text.begin())) {
    place.Pass(text.take_front(parts[2].begin() - text.begin()));
    const llvm::StringRef before = whole.take_front(parts[2].begin() - whole.begin());
    const bool goes_back = Matches(parts[3], "^[0-9]+b$") || before.contains(parts[3].str() + ":");
    if (goes_back && place.may_grow()) places.push_back(before.size());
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

}  // namespace

bool Matches(llvm::StringRef text, const std::string& pattern) {
  return llvm::Regex(pattern, llvm::Regex::IgnoreCase).match(text);
}

std::string WithTicks(llvm::StringRef text, bool is_inline) {
  return Inserted(text, PlacesForTicks(WithoutComments(text), is_inline), kTick);
}

std::set<std::string> LabelsOfCode(llvm::StringRef assembly) {
  const std::string whole = WithPlainNames(WithoutComments(assembly));
  const llvm::Regex label("(^|[^%.a-z_0-9])([.a-z_][.a-z_0-9]*)[ \t]*:", llvm::Regex::IgnoreCase);
  Place place(whole, /*is_inline=*/true);
  std::set<std::string> labels;
  llvm::SmallVector<llvm::StringRef, 3> parts;
  for (llvm::StringRef text = whole; label.match(text, &parts); text = text.substr(parts[2].end() - text.begin())) {
    place.Pass(text.take_front(parts[2].begin() - text.begin()));
    if (place.may_grow()) labels.insert(parts[2].str());
  }
  return labels;
}

std::set<std::string> NamesTaken(llvm::StringRef assembly) {
  const std::string whole = WithPlainNames(WithoutComments(assembly));
  const llvm::Regex name(
      "(^|[;:\n])[ \t]*(j[a-z]+|callq?|[.](hidden|type))[ \t][^-+*;\n]*([;\n]|$)|"
      "%?[.a-z_0-9]+:?",
      llvm::Regex::IgnoreCase);
  std::set<std::string> names;
  llvm::SmallVector<llvm::StringRef, 5> parts;
  for (llvm::StringRef text = whole; name.match(text, &parts); text = text.substr(parts[0].end() - text.begin())) {
    names.insert(parts[0].str());
  }
  return names;
}

}  // namespace tine
