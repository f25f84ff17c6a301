// The files of a saved run, forged so that their hashes hold: records, logs, trails and export files.

#include "base/format_versions.h"
#include "choices.h"
#include "cluster/catalog/log_stream.h"
#include "compute/trail/reader.h"
#include "runs/run/given_log.h"
#include "runs/run/record_builder.h"
#include "target.h"
#include "tools/replay/export_file.h"

namespace tine::fuzz {
namespace {

template <class T>
FileRef ForgeSequence(Choices& choices, BlobSink& sink, Bytes bytes = {}) {
  for (const T& value : choices.Any<std::vector<T>>()) Append(bytes, Encode(value));
  return choices.Keep(sink, choices.Damage(std::move(bytes)));
}

FileRef ForgeLog(Choices& choices, MemoryBlobs& blobs) {
  Bytes stream;
  for (const LogAppend& append : choices.Any<std::vector<LogAppend>>()) AppendFrame(stream, {}, Encode(append));
  const SealedCopy copy = {choices.Damage(stream), true};
  const std::vector<LogAppend> appends = AdoptLog({}, 1, {&copy, 1}, {}).value_or(std::vector<LogAppend>());
  InputLog log;
  for (const LogAppend& append : appends) std::ignore = log.Append(append.task, append.head, append.entries);
  return choices.Keep(blobs, choices.Damage(FileReader(blobs, log.Save(blobs).value()).ReadAll().value()));
}

Manifest ForgeRun(Choices& choices, MemoryBlobs& blobs) {
  Manifest manifest = {.id = RunId{1}, .record = {.status = RunStatus::kOk}};
  manifest.spec.job.program = choices.Keep(blobs, Bytes(100, 'x'));
  if (choices.OneIn(2)) manifest = choices.Received<Manifest>().value_or(manifest);
  if (const Result<TaskResult> root = choices.Received<TaskResult>()) {
    manifest.record = RecordBuilder::ForAnswer(*root, blobs, blobs).value_or(manifest.record);
  }
  if (choices.OneIn(2)) manifest.record.steps = ForgeSequence<Step>(choices, blobs);
  if (choices.OneIn(2)) manifest.record.text_spans = ForgeSequence<TextSpan>(choices, blobs);
  manifest.input_log = ForgeLog(choices, blobs);
  manifest.trail = {ForgeSequence<TaskEvent>(choices, blobs, {kTrailVersion}),
                    ForgeSequence<TrailIndexEntry>(choices, blobs, {kTrailVersion}), choices.Any<FileRef>()};
  return manifest;
}

// As docs/formats/export.md has it.
Bytes ForgeExport(Choices& choices, const Manifest& manifest, BlobSource& blobs) {
  const Bytes encoded = choices.Damage(Encode(manifest));
  Bytes file = ToBytes(AsBytes("tine run"));
  Append(file, BytesOf(std::array<std::uint64_t, 2>{kExportFormat, encoded.size()}));
  Append(file, HashBytes(encoded).bytes);
  Append(file, encoded);
  for (const FileRef& part : manifest.Files()) Append(file, FileReader(blobs, part).ReadAll().value_or(Bytes()));
  return choices.Damage(std::move(file));
}

void ReadRun(const Manifest& manifest, BlobSource& source, Choices& choices) {
  std::ignore = ReadSteps(manifest.record, source);
  std::ignore = ReadText(manifest.record, source, [](auto&&...) { return Result<>(); }, {choices.Number(), 0});
  std::ignore = InputLog::Load(source, manifest.input_log);
  std::ignore = GivenLog::Load(source, manifest.input_log);
  for (const FileRef& file : manifest.Files()) std::ignore = FileReader(source, file).ListBlobs();
  TrailReader trail(source, manifest.trail);
  trail.ReadJournal();
  trail.Find(choices.Any<Hash>());
}

}  // namespace

void Try(ByteView input) {
  Choices choices(input);
  MemoryBlobs blobs;
  const Manifest manifest = ForgeRun(choices, blobs);
  ReadRun(manifest, blobs, choices);
  const std::filesystem::path path = FreshFolder() / "export";
  WriteWhole(path, ForgeExport(choices, manifest, blobs));
  CheckedFiles apart;
  if (Result<ExportFile> file = ExportFile::Open(path, apart)) ReadRun(file->manifest(), *file, choices);
}

}  // namespace tine::fuzz
