#include "runs/run/record.h"

#include "data/store/file_cursor.h"

namespace tine {
namespace {

std::optional<Cause> CauseOf(const RunRecord& record) {
  if (record.status == RunStatus::kFailed) return record.cause;
  if (record.conflict) return Cause{record.conflict->task, Summarise(*record.conflict)};
  return record.status >= RunStatus::kAborted ? std::optional(Cause{{}, record.reason}) : std::nullopt;
}

}  // namespace

std::string_view ToString(RunStatus status) {
  constexpr std::array kNames = {"queued", "running", "ok", "failed", "conflict", "aborted", "refused"};
  return kNames.at(std::to_underlying(status));
}

std::vector<FileRef> RunRecord::Files(bool files_expired) const {
  std::vector<FileRef> all = {stdout_text, stderr_text, text_spans, steps, stats.timeline, leftovers, names};
  if (tests.size > 0) all.push_back(tests);
  for (std::size_t place = 0; const auto& [name, file] : files) {
    if (PackNumberAt(place++) == 0) all.push_back(file);
  }
  for (const Pack& pack : packs) {
    if (!files_expired || !IsOfPassedTasks(pack.group)) all.push_back(pack.file);
  }
  return all;
}

bool RunRecord::Valid() const {
  return pack_numbers.size() == (packs.empty() ? 0 : files.size()) &&
         (makers.empty() || makers.size() == files.size()) &&
         std::ranges::all_of(pack_numbers, [&](std::uint32_t number) { return number <= packs.size(); });
}

Gist RunRecord::gist() const {
  std::optional<Cause> first = CauseOf(*this);
  if (first) first->reason = first->reason.substr(0, std::min(first->reason.find('\n'), Gist::kMostReasonBytes));
  return {std::move(first), stats.tasks, failed_step_count + failed_leftover_count, stats.wall_time, names.size > 0};
}

bool HaveSameOutput(const RunRecord& one, const RunRecord& other) {
  return one.status == other.status && one.output_hash == other.output_hash && one.stdout_text == other.stdout_text &&
         one.stderr_text == other.stderr_text &&
         (!IsAnswer(one.status) || (one.reason == other.reason && one.text_spans == other.text_spans));
}

Result<std::vector<Step>> ReadSteps(const RunRecord& record, BlobSource& source) {
  std::vector<Step> steps;
  TRY(VisitSteps(record, source, [&](Step step) { steps.push_back(std::move(step)); }));
  return steps;
}

Result<> VisitSteps(const RunRecord& record, BlobSource& source, const std::function<void(Step)>& visit) {
  SequenceReader<Step> steps(source, record.steps, "list of steps");
  while (std::optional<Step> step = TRY(steps.Next())) visit(*std::move(step));
  return {};
}

Result<std::optional<Leftover>> FindUnjoined(const RunRecord& record, const TaskId& task, BlobSource& source) {
  if (task.depth() != 1) return std::nullopt;
  const std::vector<Leftover> leftovers = TRY(ReadLeftovers(record, source));
  const auto found = std::ranges::find(leftovers, task.number(), &Leftover::first);
  if (found == leftovers.end() || found->verdict == Leftover::Verdict::kUnfinished) return std::nullopt;
  return *found;
}

Result<std::vector<Leftover>> ReadLeftovers(const RunRecord& record, BlobSource& source) {
  std::vector<Leftover> leftovers;
  SequenceReader<Leftover> reader(source, record.leftovers, "list of children that were not joined");
  while (std::optional<Leftover> leftover = TRY(reader.Next())) leftovers.push_back(*std::move(leftover));
  return leftovers;
}

Result<> ReadText(const RunRecord& record, BlobSource& source, const TextVisitor& visit, TextPosition from,
                  const TaskId& subtree) {
  if (from.stdout_bytes >= record.stdout_text.size && from.stderr_bytes >= record.stderr_text.size) return {};
  FileCursor out(source, record.stdout_text);
  FileCursor err(source, record.stderr_text);
  SequenceReader<TextSpan> spans(source, record.text_spans, "index of text");
  TextPosition span_end;
  while (const std::optional<TextSpan> next = TRY(spans.Next())) {
    const TextSpan& span = *next;
    FileCursor& cursor = span.stream == abi::Stream::kStdout ? out : err;
    const std::uint64_t end = span_end[span.stream] += span.size;
    if (!subtree.Contains(span.task.Name())) from[span.stream] = std::max(from[span.stream], end);
    for (std::uint64_t& offset = from[span.stream]; offset < end;) {
      const ByteView text = TRY(cursor.ReadUpTo(offset, end - offset));
      TRY(visit(span.task, span.stream, text));
      offset += text.size();
    }
  }
  return {};
}

}  // namespace tine
