#include "execute/judge/evidence.h"

#include <re2/re2.h>

#include <algorithm>
#include <ranges>

#include "abi/command.h"
#include "execute/judge/compiled_pattern.h"

namespace tine {
namespace {

using Objection = JudgedPart::Objection;

constexpr std::size_t kMostErrors = 10'000;
// The subject of an objection to the status of a simulator that did not say why it ended.
constexpr std::string_view kToldByNothing = "\n";

// The first group of the pattern, or nothing. Every line that matches has `clue`, which is far quicker to look for.
std::string_view Find(std::string_view line, std::string_view clue, const LazyRE2& pattern) {
  re2::StringPiece found;
  if (line.contains(clue)) RE2::PartialMatch(line, *pattern, &found);
  return {found.data(), found.size()};
}

// Icarus runs on without a module, such as a checker, that it cannot load; and without -n, it runs on after $stop.
std::string_view TroubleOfIcarusIn(std::string_view line) {
  static const LazyRE2 kModule = {
      .pattern_ = R"((\S+: Unable to find (?:module file `.*|a `.*\.vpi' module on the search path)|)"
                  R"(\S+' failed to open using dlopen\(\)|\S+: no vlog_startup_routines))",
      .options_ = RE2::Latin1};
  static const LazyRE2 kStop = {.pattern_ = R"((\*\* VVP Stop\(\d+\) \*\*))", .options_ = RE2::Latin1};
  static const LazyRE2 kTask = {.pattern_ = R"((ERROR: [^:]+:\d+: \$[a-z]\w*[:( ].*))", .options_ = RE2::Latin1};
  const std::array<std::pair<std::string_view, const LazyRE2*>, 5> kinds = {{{"Unable to find", &kModule},
                                                                             {"dlopen()", &kModule},
                                                                             {"vlog_startup", &kModule},
                                                                             {"VVP Stop", &kStop},
                                                                             {"ERROR: ", &kTask}}};
  for (const auto& [clue, pattern] : kinds) {
    if (const std::string_view found = Find(line, clue, *pattern); !found.empty()) return found;
  }
  return {};
}

Finding ErrorAt(const LineSearch::Seen& line, std::string_view text) {
  return {.kind = Finding::Kind::kError,
          .text = std::string(text.substr(0, Finding::kMostTextBytes)),
          .file = line.file,
          .line = line.number,
          .end_offset = line.end_offset};
}

// Icarus runs on after any other, such as $error's.
bool MayEndIcarus(std::string_view error) {
  static const LazyRE2 kEnd = {
      .pattern_ = R"(^(?:FATAL|UVM_FATAL|SORRY|(?:VCD|FST|LXT2?) Error|(?:ERROR: [^:]+|\S+):\d+: \$[a-z]))",
      .options_ = RE2::Latin1};
  return RE2::PartialMatch(error, *kEnd);
}

bool TellsStatus(std::string_view error, const Objection& objection) {
  if (!objection.subject.empty() || objection.sentence.contains(" was killed by ")) return false;
  return !objection.sentence.starts_with("vvp ") || MayEndIcarus(error);
}

// Before cocotb 2, its log names a test without its module.
bool Tells(std::string_view error, const Objection& objection) {
  const std::string_view subject = objection.subject;
  if (subject.empty() || subject == kToldByNothing) return TellsStatus(error, objection);
  if (const std::size_t place = error.find(subject); place != std::string_view::npos) {
    const std::string_view rest = error.substr(place + subject.size());
    if (rest.empty() || rest.front() == ' ' || rest.front() == '!') return true;
  }
  return error.starts_with(fmt::format("{} failed", subject.substr(subject.rfind('.') + 1)));
}

bool IsTestsText(std::string_view log) { return log.starts_with(kStdoutLog) || log.starts_with(kStderrLog); }

}  // namespace

Evidence::Evidence(const JudgedPart& part)
    : part_(part), excuse_(part.excuse ? CompiledPattern(*part.excuse) : nullptr) {
  for (const Objection& objection : part.objections) {
    if (objection.subject.starts_with(abi::command::kSubjectOfStatus)) {
      AddStatus(objection);
    } else if (!objection.subject.starts_with('>')) {
      untold_.push_back({objection});
    } else if (std::ranges::count(part.logs, objection.subject.substr(1)) > 0) {
      untold_.push_back({{.sentence = objection.sentence}});  // A saved run's kernel may name only its stdout's file.
    }
  }
}

// A script that expects a failure sends the simulator's text to a file that is not judged, and checks that itself.
void Evidence::AddStatus(const Objection& objection) {
  std::vector<std::string> all;
  for (const auto& field : std::views::split(objection.subject, '\0')) all.emplace_back(field.begin(), field.end());
  Untold status = {
      {.subject = std::string(all[0].ends_with('1') ? "" : kToldByNothing), .sentence = objection.sentence}};
  if (all.size() > 1 && std::ranges::find_first_of(all | std::views::drop(2), part_.logs) == all.end()) {
    // With no text, the script has nothing to check, and any log has all of it.
    if (!all[1].empty() || std::ranges::all_of(part_.logs, IsTestsText)) status.needs_line = all[1];
  }
  untold_.push_back(std::move(status));
}

bool Evidence::IsExcused(std::string_view text) const { return excuse_ && RE2::PartialMatch(text, *excuse_); }

void Evidence::AddError(Finding error) {
  std::erase_if(untold_, [&](const Objection& objection) { return TellsStatus(error.text, objection); });
  if (errors_.size() < kMostErrors && !IsExcused(error.text)) errors_.push_back(std::move(error));
}

void Evidence::See(const LineSearch::Seen& line) {
  for (Untold& objection : untold_) {
    if (objection.needs_line == line.text && !IsTestsText(line.file)) objection.needs_line.reset();
  }
  if (!line.error.empty()) {
    std::erase_if(untold_, [&](const Objection& objection) { return Tells(line.error, objection); });
    doubtful_.reset();
    last_error_ = line.error.substr(0, Finding::kMostTextBytes);
    return;
  }
  if (const std::uint64_t skipped = part_.OldBytesOf(line.file); skipped == 0 || line.end_offset > skipped + 1)
    libraries_.See(line.file, line.number, line.end_offset, line.text);
  if (part_.is_command) return SeeSimulators(line);
  // No list can give a bench a file by such a path, and nothing tells whether a plain run has one there.
  static const LazyRE2 kUnloaded = {.pattern_ = R"((%Warning: (?:/|\.\./).*: \$readmem file not found))",
                                    .options_ = RE2::Latin1};
  if (const auto text = Find(line.text, "$readmem", kUnloaded); !text.empty()) AddError(ErrorAt(line, text));
}

void Evidence::SeeSimulators(const LineSearch::Seen& line) {
  static const LazyRE2 kIgnoredStop = {.pattern_ = R"(-Info: (.*: Verilog \$stop, ignored due to .*))",
                                       .options_ = RE2::Latin1};
  static const LazyRE2 kLastStop = {.pattern_ = R"((\S+:\d+: \$stop(?:\(\d\))? called at .*))",
                                    .options_ = RE2::Latin1};
  std::string_view text = TroubleOfIcarusIn(line.text);
  if (const std::string_view stop = Find(line.text, "-Info: ", kIgnoredStop); !stop.empty()) {
    const std::string_view place = stop.substr(0, stop.find(" Verilog $stop"));
    if (!std::exchange(last_error_, {}).contains(place.substr(place.rfind('/') + 1))) text = stop;
  }
  if (text.empty() && !part_.has_own_evidence) text = Find(line.text, "$stop", kLastStop);
  if (!text.empty()) return AddError(ErrorAt(line, text));

  // If its file's name has no extension, $error's line looks like "ERROR: localhost:8080: ...". The time that follows
  // is indented by the length of its severity.
  static const LazyRE2 kDoubtful = {.pattern_ = R"(((?:ERROR|FATAL): [^:]+:\d+: .*))", .options_ = RE2::Latin1};
  static const LazyRE2 kTime = {.pattern_ = R"(^( {7})Time: \d+ +Scope: )", .options_ = RE2::Latin1};
  for (const std::string_view clue : {"ERROR: ", "FATAL: "}) {
    if (text = Find(line.text, clue, kDoubtful); !text.empty()) doubtful_ = ErrorAt(line, text);
  }
  if (doubtful_ && !Find(line.text, "Time: ", kTime).empty()) AddError(*std::exchange(doubtful_, std::nullopt));
}

Findings Evidence::Demand() {
  for (auto& [file, number, end_offset, text] : libraries_.Errors()) {
    AddError({.kind = Finding::Kind::kError,
              .text = std::move(text),
              .file = std::move(file),
              .line = number,
              .end_offset = end_offset});
  }
  Findings findings = std::move(errors_);
  for (Untold& objection : untold_) {
    if (objection.needs_line) continue;
    const bool is_absence = objection.subject == objection.sentence;
    findings.push_back({.kind = is_absence ? Finding::Kind::kNoEvidence : Finding::Kind::kError,
                        .text = std::move(objection.sentence)});
  }
  if (!part_.failure && !part_.has_own_evidence) {
    for (std::string& sentence : libraries_.Unreported()) {
      findings.push_back({.kind = Finding::Kind::kNoEvidence, .text = std::move(sentence)});
    }
  }
  std::erase_if(findings, [&](const Finding& finding) { return IsExcused(finding.text); });
  return findings;
}

}  // namespace tine
