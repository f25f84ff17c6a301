#include "execute/judge/judge.h"

#include <algorithm>

#include "abi/tests.h"
#include "execute/judge/compiled_pattern.h"
#include "execute/judge/earlier_rules.h"
#include "execute/judge/ending.h"
#include "execute/judge/error_lines.h"
#include "execute/judge/evidence.h"
#include "execute/judge/file_checks.h"
#include "execute/judge/simulator_error.h"
#include "execute/judge/sketch.h"

namespace tine {
namespace {

using enum Finding::Kind;
using How = Ending::How;

bool IsErrorLine(const Finding& finding) { return finding.kind == kError || finding.kind == kFailLine; }
bool IsEnding(const Finding& finding) {
  return finding.kind == kExit || finding.kind == kCrash || finding.kind == kTimeout;
}

Result<> Feed(const std::string& log, JudgedFiles& files, LineSearch& search) {
  search.BeginFile(log);
  const std::uint64_t size = TRY(files.Size(log)).value_or(0);
  for (std::uint64_t offset = 0; offset < size; offset += kChunkBytes) {
    search.Add(AsText(TRY(files.ReadSome(log, offset)).bytes()));
  }
  search.EndFile();
  return {};
}

std::string WithPlace(std::string reason, const Finding& finding) {
  return finding.line == 0 ? reason : fmt::format("{}\nat {}:{}", reason, finding.file, finding.line);
}

// The whole of it.
std::string ReasonOf(const Finding& finding) {
  const std::string_view rest =
      std::string_view(finding.text).substr(std::min(finding.text.find('\n'), finding.text.size()));
  return WithPlace(finding.Sentence().append(rest), finding);
}

class PartJudge {
 public:
  PartJudge(const JudgedPart& part, std::uint64_t rules_version, JudgedFiles& files)
      : part_(part), rules_version_(rules_version), files_(files), ending_(Ending::Of(part)) {}

  Result<Judgement> Judge() && {
    TRY(ReadLines());
    const bool has_error_lines = part_.are_lines_judged || std::ranges::any_of(list_.findings(), IsErrorLine);
    TRY(JudgeEnding());
    JudgeCount();
    TRY(JudgeResults());
    if (!part_.are_lines_judged) {
      for (Finding& finding : evidence_.Demand()) list_.Add(std::move(finding));
    }
    const auto names_no_cause = [&](const Finding& finding) {
      return finding.kind == kExit || (!has_error_lines && (finding.kind == kCount || lacks_pass_));
    };
    if (std::ranges::any_of(list_.findings(), names_no_cause)) TRY(FindWordsOfTrouble());
    TRY(DigestTextIfNoCause());
    return Conclude(std::move(list_).Finish());
  }

 private:
  Result<> ReadLines() {
    LineSearch search(part_.pass, part_.fail, rules_version_);
    if (part_.is_command) search.KnowOtherSimulators();
    search.TellEachLine([&](const LineSearch::Seen& line) {
      if (!part_.are_lines_judged) lines_.See(line);
      evidence_.See(line);
    });
    for (const std::string& log : part_.logs) {
      search.SeekPassOnlyAfter(part_.OldBytesOf(log));
      TRY(Feed(log, files_, search));
      lines_.EndFile(log);
    }
    firsts_ = search.firsts();
    return {};
  }

  // A simulator, a bench or make ends in a failure to report its errors, and that is no finding of its own. But it is
  // taken so only if an error is the last thing that was said, and the status is the one that says no more.
  bool IsEndingTold(const LastWords& out, const LastWords& err) const {
    const int status = std::max(out.status_of_recipe, err.status_of_recipe);
    const bool is_plain = ending_.how == How::kExit && (status > 0 ? status <= 2 : ending_.status == 1);
    const auto ends_with_error = [&](const LastWords& words, const ErrorLines::Shown& shown) {
      return !words.text.empty() && words.end_offset <= shown.last_told &&
             (is_plain || words.has_aborted || shown.is_last_fatal);
    };
    const ErrorLines::Shown of_out = lines_.ShownIn(kStdoutLog);
    // A simulator that has closed its run may have been built, with warnings, by the same command.
    const bool is_err_silent = err.text.empty() || (err.is_remark && (of_out.has_summary || out.has_aborted));
    // A stream that was buffered can seem to have spoken last, so a complaint that ends either may be the cause.
    const bool is_out_later = part_.has_strict_endings && out.end_offset > part_.order.StdoutBefore(err.end_offset);
    const bool has_out_complained = out.end_offset > std::max(of_out.last_told, of_out.last_excused) &&
                                    (is_out_later || SpeaksOfTrouble(AsShown(out.text)));
    return (ends_with_error(err, lines_.ShownIn(kStderrLog)) && !has_out_complained) ||
           (ends_with_error(out, of_out) && is_err_silent);
  }

  // Verilator ends a bench at $stop as at an error: it prints that line and "Aborting...", and then aborts or exits.
  bool HasStoppedAtExcusedLine(const LastWords& out) const {
    return !part_.is_command && out.has_aborted && out.end_offset <= lines_.ShownIn(kStdoutLog).last_excused &&
           (ending_.how == How::kAbort || ending_.status == 1);
  }

  Result<> JudgeEnding() {
    if (ending_.how == How::kSuccess || !part_.failure) return {};
    Finding ending = {.kind = ending_.how == How::kTimeout ? kTimeout : kCrash, .text = *part_.failure};
    if (ending_.is_own_choice()) {
      const LastWords out = TRY(LastWords::Of(kStdoutLog, files_));
      const LastWords err = TRY(LastWords::Of(kStderrLog, files_));
      if (HasStoppedAtExcusedLine(out)) {
        ending_ = {.counted = ending_.counted};
        return {};
      }
      if (IsEndingTold(out, err)) return {};
      ending.kind = kExit;
      // An error is a finding already, and its waiver must not fit the ending too.
      const auto is_new = [&](const LastWords& words, const char* log) {
        return !words.text.empty() && words.end_offset > lines_.ShownIn(log).last_told;
      };
      last_words_ = is_new(err, kStderrLog) ? err.text : is_new(out, kStdoutLog) ? out.text : "";
      if (out.text.empty() && err.text.empty()) last_words_ = TRY(LastLineOf(kStderrLog, rules_version_, files_));
      const std::size_t end = std::min(ending.text.find('\n'), ending.text.size());
      if (!last_words_.empty()) ending.text.insert(end, ", after: " + last_words_);
    }
    ending.waiver = list_.waiver_of_ending();
    list_.Add(std::move(ending));
    return {};
  }

  // Below +verilator+error+limit, a $stop prints no error, so only the count shows it.
  void JudgeCount() {
    if (ending_.counted <= lines_.of_verilator()) return;
    const std::string count = ending_.counted > 1 ? fmt::format("{}{}", kCountOfErrors, ending_.counted) : "";
    list_.Add({.kind = kCount, .text = abi::kCountedErrorReason + count, .waiver = list_.waiver_of_ending()});
  }

  // What a part never came to write, since it ended early, is no finding. What it wrote wrongly is.
  Result<> JudgeResults() {
    const bool has_run_to_end = ending_.how == How::kSuccess;
    lacks_pass_ = has_run_to_end && part_.pass && !firsts_.has_pass;
    if (lacks_pass_) {
      list_.Add({.kind = kNoEvidence, .text = TRY(ExplainNoPass(part_, rules_version_, files_))});
    } else if (has_run_to_end) {
      for (const std::string& log : part_.unwritten_logs)
        list_.Add({.kind = kNoEvidence, .text = ExplainUnwrittenLog(log)});
    }
    if (const auto& line = firsts_.too_long) {
      list_.Add({.kind = kNoEvidence, .text = ExplainTooLongLine(), .file = line->file, .line = line->number});
    }
    for (const auto& [name, expected] : part_.expect) {
      std::optional<Mismatch> mismatch = TRY(CompareFile(name, expected, files_));
      if (!mismatch || (mismatch->is_only_short && !has_run_to_end)) continue;
      list_.Add({.kind = kWrongResult, .text = std::move(mismatch->reason)});
    }
    return {};
  }

  // "exit with status 1" is the same for every bug. So the lines that may be its cause are findings too.
  Result<> FindWordsOfTrouble() {
    LineSearch search(std::nullopt, std::nullopt, rules_version_);
    if (part_.is_command) search.KnowOtherSimulators();
    const std::shared_ptr<const RE2> excuse = part_.excuse ? CompiledPattern(*part_.excuse) : nullptr;
    const std::string last_words = AsShown(last_words_);
    std::uint64_t from = 0;
    search.TellEachLine([&](const LineSearch::Seen& line) {
      if (line.end_offset <= from || !line.error.empty() || !SpeaksOfTrouble(line.text)) return;
      if (line.text == last_words || (excuse && RE2::PartialMatch(line.text, *excuse))) return;
      list_.Add({.kind = kWords,
                 .text = std::string(line.text.substr(0, Finding::kMostTextBytes)),
                 .file = line.file,
                 .line = line.number,
                 .end_offset = line.end_offset},
                line.text);
    });
    for (const std::string& log : part_.logs) {
      from = lines_.ShownIn(log).last_error;
      TRY(Feed(log, files_, search));
    }
    return {};
  }

  // If nothing names the cause of an exit, only all of its text can show that another run failed in the same way.
  Result<> DigestTextIfNoCause() {
    constexpr std::size_t kMostSketches = 20'000;
    const Findings& found = list_.findings();
    const auto exit = std::ranges::find(found, kExit, &Finding::kind);
    const auto names_cause = [](const Finding& one) {
      return one.kind == kWords ? NamesCause(one.text) : one.kind != kExit;
    };
    if (exit == found.end() || NamesCause(last_words_) || std::ranges::any_of(found, names_cause)) return {};
    if (exit->waiver) return {};
    std::set<std::string> sketches;
    std::set<std::string> signatures;
    LineSearch search(std::nullopt, std::nullopt, rules_version_);
    search.TellEachLine([&](const LineSearch::Seen& line) {
      const std::string_view text = line.text.substr(0, Finding::kMostTextBytes);
      if (sketches.size() == kMostSketches || !sketches.insert(SketchOf(text)).second || IsClosingLine(text)) return;
      signatures.insert(SignatureOf(std::string(text)));
    });
    for (const char* log : {kStdoutLog, kStderrLog}) TRY(Feed(log, files_, search));
    if (signatures.size() > 1)
      list_.Add({.kind = kMore, .text = "it named no cause, in text with the digest " + DigestOf(signatures)});
    return {};
  }

  // The reason is of the findings that are not waived, if there are any. It has the ending and the first error.
  Judgement Conclude(Findings findings) const {
    if (findings.empty()) return {};
    auto waived = findings.begin();
    for (auto one = findings.begin(); one != findings.end(); ++one) {
      if (!one->waiver) std::rotate(waived++, one, one + 1);
    }
    const bool is_mixed = waived != findings.begin() && waived != findings.end();
    const std::span shown(findings.begin(), is_mixed ? waived : findings.end());
    auto first = std::ranges::find_if(shown, IsErrorLine);
    const bool has_line = first != shown.end();
    if (!has_line) first = std::ranges::find_if(shown, IsEnding);
    if (first != shown.end()) std::rotate(shown.begin(), first, first + 1);

    std::string reason = ReasonOf(findings.front());
    const bool shows_ending = is_mixed ? std::ranges::any_of(shown, IsEnding) : ending_.how != How::kSuccess;
    if (has_line && shows_ending && part_.failure) {
      reason = PrefixOf(part_.part) + WithPlace(WithSimulatorError(*part_.failure, findings[0].text), findings[0]);
    }
    const bool may_go_on = ending_.how == How::kSuccess && AreAllWaived(findings);
    return {.findings = std::move(findings), .reason = std::move(reason), .may_go_on = may_go_on};
  }

  const JudgedPart& part_;
  const std::uint64_t rules_version_;
  JudgedFiles& files_;
  Ending ending_;
  FindingList list_{part_};
  ErrorLines lines_{part_, list_};
  Evidence evidence_{part_};
  LineSearch::Firsts firsts_;
  std::string last_words_;
  bool lacks_pass_ = false;
};

}  // namespace

void Judgement::Add(Judgement later) {
  may_go_on = may_go_on && later.may_go_on;
  const bool leads = !reason || (AreAllWaived(findings) && later.reason && !AreAllWaived(later.findings));
  if (leads) {
    reason = std::move(later.reason);
    findings.swap(later.findings);
  }
  // A log that two parts have is searched for both.
  for (Finding& finding : later.findings) {
    const auto is_same = [&](const Finding& other) {
      return other.kind == finding.kind && other.text == finding.text && other.waiver == finding.waiver;
    };
    if (std::ranges::none_of(findings, is_same)) findings.push_back(std::move(finding));
  }
}

Result<Judgement> Judge(const JudgedPart& part, std::uint64_t rules_version, JudgedFiles& files) {
  if (rules_version >= kRulesOfFindings) return PartJudge(part, rules_version, files).Judge();
  std::optional<std::string> reason = TRY(JudgeByEarlierRules(part, rules_version, files));
  if (!reason) return Judgement();
  return JudgementOf({.part = part.part, .text = *std::move(reason)}, part.waivers, part.test);
}

Judgement JudgementOf(Finding finding, std::span<const Waiver> waivers, std::string_view test) {
  std::string reason = ReasonOf(finding);
  if (const Waiver* waiver = FindWaiver(waivers, test, reason)) finding.waiver = waiver - waivers.data();
  return {.findings = {std::move(finding)}, .reason = std::move(reason), .may_go_on = false};
}

}  // namespace tine
