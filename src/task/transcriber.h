#pragma once

#include "task/host.h"
#include "task/result.h"

namespace tine {

// Keeps one attempt's transcript, and publishes the root's as it grows.
class Transcriber {
 public:
  Transcriber(TaskBlobs& blobs, TaskHost& host) : blobs_(blobs), host_(host) {}

  Result<> AddOwnText(abi::Stream stream, ByteView text);
  void AddChildText(const Transcript& child);
  void AddChildSteps(const Transcript& child, Step join);

  // Does nothing, except in the root.
  Result<> Publish();
  Transcript Finish() && { return std::move(transcript_); }

 private:
  TaskBlobs& blobs_;
  TaskHost& host_;
  Transcript transcript_;
  std::uint64_t own_text_bytes_ = 0;
  std::size_t own_pieces_ = 0;
  std::size_t published_pieces_ = 0;
  std::size_t published_steps_ = 0;
};

}  // namespace tine
