#include "cluster/node/testing/onlooker.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "cluster/catalog/transfer.h"
#include "cluster/node/testing/narrator.h"
#include "runs/run/outputs.h"

namespace tine::simulation {
namespace {

using namespace std::chrono_literals;

void AddText(abi::Stream stream, ByteView text, std::string& to) {
  for (const char letter : AsText(text))
    to += stream == abi::Stream::kStderr ? static_cast<char>(std::toupper(letter)) : letter;
}

Result<std::string> TextOf(const RunRecord& record, BlobSource& blobs) {
  std::string all;
  TRY(ReadText(record, blobs, [&](const TaskId& /*task*/, abi::Stream stream, ByteView text) {
    AddText(stream, text, all);
    return Result<>();
  }));
  return all;
}

}  // namespace

Onlooker::Onlooker(SimulatedCluster& cluster, schedule::testing::ModelProgram program)
    : cluster_(cluster), client_(cluster, std::move(program)) {
  client_.NameJob(Narrator::kJobName);
}

void Onlooker::Start() {
  client_.Submit();
  watch_.run = client_.run();
  for (const auto look : {&Onlooker::Follow, &Onlooker::ReadLogs, &Onlooker::ReadVerdicts}) {
    cluster_.threads().Start(cluster_.client_host(), [this, look] {
      for (; entry().stage < RunStage::kSettled; cluster_.threads().Sleep(cluster_.dice().Below(1500ms)))
        (this->*look)();
    });
  }
}

void Onlooker::Follow() {
  const RunNews news = client_.courier().Ask(entry().lead.node, watch_).value_or(RunNews());
  if (news.settled && IsAnswer(news.settled->status)) return;
  std::array<ByteView, 2> texts = {news.stdout_text, news.stderr_text};
  for (std::size_t turn = 0; turn < news.turns.size(); ++turn) {
    ByteView& text = texts.at(turn % 2);
    AddText(turn % 2 == 0 ? abi::Stream::kStdout : abi::Stream::kStderr, text.first(news.turns[turn]), followed_);
    text = text.subspan(news.turns[turn]);
  }
  watch_.stdout_offset += news.stdout_text.size();
  watch_.stderr_offset += news.stderr_text.size();
}

void Onlooker::ReadLogs() {
  const NodeId lead = entry().lead.node;
  const Result<RunRecord> record = client_.courier().Ask(lead, ShowRun{client_.run()});
  if (!record || !record->reason.empty()) return;
  RemoteBlobs blobs(client_.courier(), {lead}, client_.run());
  const Result<std::string> text = TextOf(*record, blobs);
  if (text && !text->starts_with(logged_) && entry().lead.node == lead && !may_have_lost_) {
    cluster_.Breach(fmt::format("{} bytes of its text were shown, and then {}", logged_.size(), text->size()));
  }
  if (text && text->size() > logged_.size()) logged_ = *text;
}

void Onlooker::ReadVerdicts() {
  const Result<Activity> activity = client_.courier().Ask(entry().lead.node, ObserveRun{client_.run()});
  if (!activity) return;
  waiting_for_ = activity->waiting_for;
  for (const ChildState& child : activity->children) {
    if (child.has_ended && verdicts_.try_emplace(child.number, !child.failure).first->second != !child.failure) {
      cluster_.Breach(fmt::format("child {} has been shown with two verdicts", child.number));
    }
  }
}

Result<Onlooker::Kept> Onlooker::ReadKept() {
  const RunEntry settled = client_.Wait();
  if (settled.results() == nullptr) return Kept();
  RemoteBlobs blobs(client_.courier(), settled.Holders(), settled.id);
  const RunRecord record = TRY(SavedResults::Load(blobs, settled.results()->file)).record;
  Kept kept{TRY(TextOf(record, blobs))};
  for (const Leftover& child : TRY(ReadLeftovers(record, blobs))) {
    if (child.verdict == Leftover::Verdict::kUnfinished) continue;
    kept.has_passed[child.first] = child.verdict == Leftover::Verdict::kPassed;
  }
  UnpackedBlobs outputs(record, {&blobs, [](BlobSource*) {}});
  for (const auto& [name, file] : record.files) kept.files[name] = HashBytes(TRY(FileReader(outputs, file).ReadAll()));
  return kept;
}

Onlooker::Kept Onlooker::AwaitEnd() {
  for (;; cluster_.threads().Sleep(1s)) {
    Result<Kept> kept = ReadKept();
    if (kept) return *std::move(kept);
    spdlog::info("the run cannot be read: {}", kept.error().message);
  }
}

void Onlooker::CheckAgainst(Onlooker& whole) {
  const Kept kept = AwaitEnd();
  const Kept all = whole.AwaitEnd();
  spdlog::info("{} bytes and {} verdicts were shown; {} and {} are kept", shown_bytes(), verdicts_.size(),
               kept.text.size(), kept.has_passed.size());
  if (!kept.text.starts_with(followed_) || !kept.text.starts_with(logged_)) {
    cluster_.Breach(fmt::format("{} bytes were shown, and are not the start of the {} that are kept", shown_bytes(),
                                kept.text.size()));
  }
  if (!all.text.starts_with(kept.text)) cluster_.Breach("its text is not the start of the whole run's");
  if (IsAnswer(entry().status)) {
    if (kept.files != all.files) cluster_.Breach("its files are not the whole run's");
    return;
  }
  for (const auto& [child, has_passed] : verdicts_) {
    if (!kept.has_passed.contains(child) || !kept.files.contains(fmt::format("{}/0", child))) {
      return cluster_.Breach(fmt::format("the verdict of child {} was shown, and it is not kept", child));
    }
    if (kept.has_passed.at(child) != has_passed || whole.verdicts_.at(child) != has_passed) {
      cluster_.Breach(fmt::format("child {} has had two verdicts", child));
    }
  }
  for (const auto& [name, hash] : kept.files) {
    if (std::ranges::count(all.files | std::views::values, hash) == 0)
      cluster_.Breach(name + " is not the whole run's");
  }
}

}  // namespace tine::simulation
