#pragma once

#include <functional>

#include "execute/judge/text_order.h"
#include "execute/task/host.h"
#include "execute/task/out_files.h"
#include "execute/task/result.h"

namespace tine {

// Keeps one attempt's transcript, and publishes the root's as it grows.
class Transcriber {
 public:
  // A stream, the end of a file, or nowhere.
  using Route = std::variant<abi::Stream, std::string, std::monostate>;

  // `before_showing` logs whatever else would let another attempt stop short of the text that is about to be shown.
  Transcriber(TaskBlobs& blobs, TaskHost& host, std::function<Result<>()> before_showing = nullptr)
      : blobs_(blobs), host_(host), before_showing_(std::move(before_showing)) {}

  // Throws TaskFault when the task passes its limit, and drops all later text.
  Result<> AddOwnText(abi::Stream stream, ByteView text);
  // Gives the task's own text after the first `seen_bytes`, of all streams together, and counts that as seen.
  using Visitor = std::function<void(abi::Stream stream, ByteView text)>;
  Result<> VisitOwnText(std::uint64_t& seen_bytes, const Visitor& visit) const;
  // See abi::RouteText.
  void SetRoute(abi::Stream from, Route to) { routes_.insert_or_assign(from, std::move(to)); }
  // Whether a few more MiB of text would all stay text, and be far from the limits.
  bool TakesTextPlainly() const;
  Result<> AddChildText(const Transcript& child, OutFiles& files);
  void AddNames(ForkNames names) { transcript_.names.push_back(std::move(names)); }
  // With its warnings and names.
  void AddChildSteps(const Transcript& child, Step join);
  // False if it is a repeat, or one too many.
  bool AddWarning(const Warning& warning);
  // Null if it has none of that kind.
  const Warning* FindWarning(abi::Warn::Kind kind) const;
  const std::vector<Warning>& warnings() const { return transcript_.warnings; }
  TextOrder& order_of_test() { return order_of_test_; }

  // Does nothing, except in the root.
  Result<> Publish();
  // In place of Publish, for a task that polls: it has new entries in its log for nearly every line, and each commit
  // takes three disks. The pieces are the same as if it had published, and a later Publish has them.
  void Hold();
  // Publishes what is held, if anything is.
  Result<> Release() { return is_holding() ? PublishSealed() : Result<>(); }
  bool is_holding() const { return sealed_pieces_ > published_pieces_; }
  // Root only: shows text, of `size_bytes` in all, that it is sure to be given next. See TaskHost::Preview.
  Result<> Preview(std::vector<TextPiece> text, std::size_t size_bytes);
  // Once it has been restored from a checkpoint.
  Result<> PublishAgain() { return blobs_.task().is_root() ? PublishSealed() : Result<>(); }
  // That is kept until the run ends. kUnavailable if a byte of it has gone wrong since.
  Result<> CheckPublished() const;
  Transcript Finish() && { return std::move(transcript_); }

 private:
  Result<> PublishSealed();
  bool RestoreRest(CheckpointReader& reader) const;
  // The root has no parent.
  abi::Stream Own(abi::Stream stream) const { return blobs_.task().is_root() ? JobStreamOf(stream) : stream; }

  TaskBlobs& blobs_;
  TaskHost& host_;
  const std::function<Result<>()> before_showing_;
  Transcript transcript_;
  std::map<abi::Stream, Route> routes_;
  TextOrder order_of_test_;
  std::uint64_t own_text_bytes_ = 0;
  std::size_t own_pieces_ = 0;
  bool has_passed_limit_ = false;
  std::size_t sealed_pieces_ = 0;  // No text is added to these.
  std::size_t published_pieces_ = 0;
  std::size_t published_steps_ = 0;
  std::size_t published_warnings_ = 0;
  std::size_t published_names_ = 0;
  Hash text_checksum_;
  Hash steps_checksum_;
  TINE_CHECKPOINTED((transcript_, routes_, order_of_test_, own_text_bytes_, own_pieces_, has_passed_limit_,
                     sealed_pieces_),
                    (blobs_, host_, before_showing_, published_pieces_, published_steps_, published_warnings_,
                     published_names_, text_checksum_, steps_checksum_))
};

}  // namespace tine
