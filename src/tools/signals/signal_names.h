// From the names that a chip's designer uses to a model's bytes.
#pragma once

#include "tools/signals/signal_value.h"

namespace tine {

// `text` is as in "tb.cpu.regs[5][7:0]", perhaps after "TOP."; a port or signal of the top module needs no scope. An
// index [#N] counts words from 0. kNotFound if the model has no such variable, and kBadInput if the rest is wrong.
Result<Signal> FindSignal(const RtlModel& model, std::string_view text);
// For kNotFound: why that may be, and the nearest names that there are.
std::string ExplainMissing(const RtlModel& model, std::string_view text);

// The RTL's lines that assign to it.
std::string AssignmentsTo(const RtlModel& model, const Signal& signal);

inline constexpr std::string_view kUnreadTrace =
    "the link could not read which signals the model traces; link it again with this release";
inline constexpr std::uint64_t kMostWordsOfScope = 1 << 20;

struct SignalList {
  std::vector<Signal> signals;  // Single words, in order of scope and name.
  std::vector<Signal> large_memories;
  std::vector<Signal> unwatchable;        // Strings, queues, objects and the like.
  std::vector<std::string> lost_outputs;  // The scope's own, which Verilator has not kept by any name.
};
// All in or below `scope`, which may be empty, or one variable; also its outputs that are kept under a name outside it.
// The words of a memory that has more than `most_words` are among them only if it is `scope` itself, and within
// kMostWordsOfScope.
SignalList ListSignals(const RtlModel& model, std::string_view scope, std::uint64_t most_words);

}  // namespace tine
