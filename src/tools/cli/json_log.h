#pragma once

#include <spdlog/formatter.h>

namespace tine {

// Makes each entry of a log one line of JSON: "time", "level", "node" (the logger's name) and "message". A message that
// begins "run ID" has "run" too.
class JsonLogFormatter final : public spdlog::formatter {
 public:
  void format(const spdlog::details::log_msg& entry, spdlog::memory_buf_t& out) override;
  std::unique_ptr<formatter> clone() const override { return std::make_unique<JsonLogFormatter>(); }
};

}  // namespace tine
