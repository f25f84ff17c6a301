#pragma once

#include "runs/run/input_log.h"

namespace tine {

// A saved input log, for replaying. It stays encoded, and so takes about a seventh of the memory of an InputLog.
class GivenLog {
 public:
  // What is left of one task's chain. It must not outlive its log.
  class Chain {
   public:
    std::optional<LogEntry> Next();

   private:
    friend GivenLog;
    Decoder decoder_{{}};
    std::size_t left_ = 0;
  };

  static Result<GivenLog> Load(BlobSource& source, const FileRef& file);

  Chain ChainOf(const TaskId& task) const;
  const std::map<TaskId, Chain>& chains() const { return chains_; }

 private:
  Blob bytes_;
  std::map<TaskId, Chain> chains_;
};

}  // namespace tine
