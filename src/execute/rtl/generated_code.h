// What the C++ that Verilator writes says, and debug information does not.
#pragma once

#include <map>
#include <set>
#include <unordered_map>
#include <unordered_set>

#include "execute/rtl/trace_declarations.h"

namespace tine {

class GeneratedCode {
 public:
  void AddHeader(std::string_view text);
  void AddSource(std::string text);
  // After the last of those.
  void Finish();

  // Its highest bit and its lowest.
  std::optional<RtlVariable::Bounds> BitsOf(std::string_view owner, std::string_view member) const;
  // Whether any code but its constructor uses that member of an instance, such as "TOP__tb__DOT__cpu". A class has the
  // members that any of its instances needs, and in the others they keep their first values for ever.
  bool Uses(const std::string& instance, const std::string& member) const;
  // Whether any code uses a member of that name through a pointer, as a virtual interface is.
  bool UsesThroughPointer(const std::string& member) const { return used_through_pointers_.contains(member); }
  // "tb.cpu".
  std::optional<std::string> PathOf(const std::string& instance) const;

  std::optional<std::int32_t> time_exponent() const { return time_exponent_; }
  const TraceDeclarations& trace() const { return trace_; }

 private:
  using Names = std::unordered_set<std::string>;
  // What a function does with the instance that it is given.
  struct Function {
    Names members;
    Names callees;
  };

  void NoteUses(std::string_view line, Function& function);
  void NoteSetting(std::string_view line);

  std::map<std::pair<std::string, std::string>, RtlVariable::Bounds> bits_;
  std::unordered_map<std::string, Function> functions_;
  std::set<std::pair<std::string, std::string>> calls_;  // Of a function, with an instance.
  std::unordered_map<std::string, Names> used_;          // By instance.
  Names used_through_pointers_;
  Names public_;
  std::unordered_map<std::string, std::pair<std::string, std::string>> paths_;  // Each with its key in `tops_`.
  std::map<std::string, std::string> tops_;
  std::optional<std::int32_t> time_exponent_;
  TraceDeclarations trace_;
};

// "lane[2].a$b", of "__PVT__lane__BRA__2__KET____DOT__a__024b". Nothing, for one of Verilator's own.
std::optional<std::string> RtlNameOf(std::string_view member);
// For a member that has no RtlNameOf. If it is a variable of the RTL's all the same, each name that it may stand for,
// and last one that is safe to call it by.
std::vector<std::string> PossibleNamesOf(std::string_view member);
// Whether it is known to be Verilator's own: a copy, a temporary, a table or part of the scheduler.
bool IsScratch(std::string_view member);
// With its scopes and escapes spelt as in the RTL, and the rest as it is.
std::string Unescaped(std::string_view member);

// "count", of "count__VforceEn" or any other member that Verilator adds for a `force` of it.
std::optional<std::string_view> ForcedMemberOf(std::string_view member);
// "lanes#7:4", of a split variable's "lanes[7:4]", whose numbers count bits and need not be the RTL's indices.
std::string NameOfPiece(std::string name);

// Takes a "[3]" from its start, and gives what is between the brackets.
std::optional<std::string_view> TakeIndex(std::string_view& text);
// If it is all one decimal number.
std::optional<std::int64_t> DecimalOf(std::string_view text);
// Calls `visit` with each line, without its end.
void ForEachLine(std::string_view text, const std::function<void(std::string_view)>& visit);

}  // namespace tine
