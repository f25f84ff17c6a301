#include "cluster/catalog/saved_progress.h"

#include "data/store/file_cursor.h"

namespace tine {
namespace {

constexpr std::uint8_t kProgressVersion = 1;

Result<> AddBlobs(const EndedTask& task, PackWriter& writer) {
  const TaskId& origin = task.finished.task;
  for (const FileRef& file : task.files) TRY(writer.AddFile(*task.local, file, origin));
  for (const Hash& hash : task.text) TRY(writer.AddBlob(*task.local, {hash, origin}));
  return writer.AddFile(*task.local, task.result, origin);
}

}  // namespace

Result<SavedProgress> SavedProgress::Load(BlobSource& source, const FileRef& file) {
  const Bytes bytes = TRY(FileReader(source, file).ReadAll());
  if (bytes.empty() || bytes[0] != kProgressVersion) return Fail(ErrorKind::kBadInput, "its format is unknown");
  return Decode<SavedProgress>(ByteView(bytes).subspan(1), "a run's progress");
}

std::vector<FileRef> SavedProgress::Files() const {
  std::vector<FileRef> files = Manifest{.record = published.record, .input_log = packs}.Files();
  if (quick_answers.size > 0) files.push_back(quick_answers);
  std::set<FileRef> named(files.begin(), files.end());
  for (const ShownPiece& piece : published.shown) {
    if (piece.bytes.size > 0 && named.insert(piece.bytes).second) files.push_back(piece.bytes);
  }
  return files;
}

Result<> SavedProgress::VisitPacks(BlobSource& source, const PackVisitor& visit) const {
  const Bytes list = TRY(FileReader(source, packs).ReadAll());
  Decoder decoder(list);
  for (const std::vector<Member>& its_holders : holders) {
    PackContents contents;
    if (!decoder.Get(contents)) return Fail(ErrorKind::kBadInput, "malformed list of packs");
    TRY(visit(std::move(contents), its_holders));
  }
  return {};
}

Result<std::vector<schedule::Finished>> SavedProgress::ReadQuickAnswers(BlobSource& source) const {
  std::vector<schedule::Finished> answers;
  SequenceReader<schedule::Finished> reader(source, quick_answers, "list of answers");
  while (std::optional<schedule::Finished> answer = TRY(reader.Next())) answers.push_back(*std::move(answer));
  return answers;
}

void ProgressWriter::Add(const PackContents& contents) {
  Append(list_, Encode(contents));
  ++pack_count_;
  task_count_ += contents.tasks.size();
  for (const TaskId& task : contents.tasks) {
    if (task.empty() || task.is_root()) continue;
    if (task.depth() > 1) deeper_tasks_.insert(task);
    const auto lacking =
        task.depth() > 1 ? lacking_parts_.find(task.AncestorAt(1)) : lacking_parts_.try_emplace(task).first;
    if (lacking == lacking_parts_.end()) continue;
    auto& [child, parts] = *lacking;
    if (const auto all = contents.parts.find(task); all != contents.parts.end()) {
      std::ranges::copy_if(all->second, std::inserter(parts, parts.end()),
                           [&](const TaskId& part) { return !deeper_tasks_.contains(part); });
    }
    parts.erase(task);
    if (!parts.empty()) continue;
    whole_.add(TaskId::FirstTryOf(child.number()));
    lacking_parts_.erase(lacking);
  }
}

schedule::Indexes ProgressWriter::WholeChildren(std::span<const schedule::Finished> quick_answers) const {
  schedule::Indexes children = whole_;
  for (const schedule::Finished& answer : quick_answers) children.add(TaskId::FirstTryOf(answer.task.number()));
  return children;
}

Result<std::vector<FileRef>> ProgressWriter::Write(const Published& published,
                                                   std::span<const schedule::Finished> quick_answers,
                                                   std::vector<std::vector<Member>> holders, BlobSink& sink,
                                                   const CpuShares& cpu_shares) const {
  FileWriter answers(sink);
  for (const schedule::Finished& answer : quick_answers) TRY(answers.Append(Encode(answer)));
  holders.resize(pack_count_);
  SavedProgress progress{published, TRY(WriteFile(sink, list_)), std::move(holders)};
  progress.quick_answers = TRY(std::move(answers).Finish());
  progress.cpu_shares = cpu_shares;
  std::vector<FileRef> files = progress.Files();
  files.push_back(TRY(WriteFile(sink, Encode(kProgressVersion, progress))));
  return files;
}

std::uint64_t BytesToPack(const EndedTask& task) {
  const auto& answer = std::get<schedule::Answer>(task.finished.ending).bytes;
  std::uint64_t bytes = (answer ? answer->size() : 0) + task.result.size;
  for (const FileRef& file : task.files) bytes += file.size;
  return bytes + task.text.size() * kChunkBytes / 8;  // Their sizes are not known yet.
}

Result<PackContents> WritePack(std::span<const EndedTask> tasks, BlobSink& sink) {
  PackWriter writer(sink);
  PackContents contents;
  std::vector<schedule::Finished> answers;
  for (const EndedTask& task : tasks) {
    const Result<> added = AddBlobs(task, writer);
    if (!added && added.error().kind == ErrorKind::kNotFound) continue;  // The cache has lost one.
    TRY(added);
    contents.tasks.push_back(task.finished.task);
    if (!task.parts.empty()) contents.parts[task.finished.task] = task.parts;
    contents.files.insert(contents.files.end(), task.files.begin(), task.files.end());
    if (task.finished.task.depth() == 1) answers.push_back(task.finished);
  }
  if (!answers.empty()) contents.answers = TRY(WriteFile(writer, Encode(answers)));
  // A pack is known by its bytes, and deeper tasks may well write the same files as others did.
  if (answers.size() < contents.tasks.size()) TRY(WriteFile(writer, Encode(contents.tasks)));
  contents.pack = TRY(std::move(writer).Finish());
  return contents;
}

Result<std::vector<schedule::Finished>> ReadAnswersIn(PackReader& pack, const PackContents& contents) {
  return Decode<std::vector<schedule::Finished>>(TRY(FileReader(pack, contents.answers).ReadAll()), "saved answers");
}

}  // namespace tine
