// The probe. It reads the task's memory, and puts back at once the little that it writes there.
#include "tools/signals/inside/hooks.h"

#include "tools/signals/inside/hooks_condition.h"

#pragma GCC visibility push(hidden)

namespace tine::probe {

extern "C" {
extern Shared shared;
// The rest of this file is compiled to use no vector register.
std::uint64_t CallKeepingVectors(std::uint64_t first, std::uint64_t second, abi::Address function);
// To be given to that, with the function to call as `first`.
void CallOnTasksStack(abi::Address function);
}

namespace {

using Word = std::uint64_t;

constexpr Word kStepsRemembered = 64;
constexpr Word kFewestWordsForVectors = 64;
constexpr Word kWordsAtOnce = 64;

bool has_begun = false;
bool has_sampled = false;
bool has_altered = false;
bool last_was_skipped = false;
Word sampled_evaluation = 0;
Word steps = 0;
Word longest_step = 0;  // Of this batch of steps.
Word longest_step_before = 0;

template <class T = Word>
T& At(abi::Address address) {
  return *reinterpret_cast<T*>(address);
}

const abi::Simulation& Simulation() { return At<abi::Simulation>(shared.simulation); }

// Its ticks do not count.
Word CallProgram(abi::Address function, Word first = 0, Word second = 0) {
  const Word work_left = At(shared.work_left);
  shared.calling = function;
  At(shared.work_left) = INT64_MAX;
  // The node takes a call's arguments only from the task's own memory.
  const Word result = function == shared.flush_streams
                          ? CallKeepingVectors(function, 0, reinterpret_cast<abi::Address>(CallOnTasksStack))
                          : CallKeepingVectors(first, second, function);
  At(shared.work_left) = work_left;
  shared.calling = 0;
  return result;
}

Word Now() {
  if (shared.orders.counts_evaluations) return Simulation().evaluations;
  if (Simulation().has_counted_time != 0) return Simulation().counted_time;
  return At(shared.context_time) != 0 ? At(shared.context_time) : CallProgram(shared.ask_time);
}

Word SumOfAllocator() {
  Word sum = 0;
  for (const Word word : shared.allocator) sum += word;
  return sum;
}

void Trace(abi::Address root) {
  shared.has_run_tasks_code = 1;
  const Word allocator = SumOfAllocator();
  if (shared.is_looking != 0) At<bool>(shared.is_looking) = true;
  bool* saved = &At<bool>(shared.saved_event_flags);
  for (const Word offset : shared.event_flag_offsets) {
    *saved = At<bool>(root + offset);
    if (*saved++) At<bool>(root + offset) = false;
  }
  At(shared.trace_values_pointer) =
      shared.trace_values - sizeof(std::uint32_t) * At<std::uint32_t>(root + shared.base_code_offset);
  for (const abi::Address function : shared.constant_functions) {
    if (!has_sampled) CallProgram(function, root, shared.trace_buffer);
  }
  // Only a bench that writes a waveform of its own ever clears these flags.
  bool changes_suffice = has_sampled && shared.change_functions.count != 0;
  for (const std::int64_t offset : shared.activity_flag_offsets)
    changes_suffice &= At<std::uint8_t>(root + offset) != 0;
  for (const abi::Address function : changes_suffice ? shared.change_functions : shared.trace_functions)
    CallProgram(function, root, shared.trace_buffer);
  saved = &At<bool>(shared.saved_event_flags);
  for (const Word offset : shared.event_flag_offsets) {
    if (*saved++) At<bool>(root + offset) = true;
  }
  if (shared.is_looking != 0) At<bool>(shared.is_looking) = false;
  has_altered |= SumOfAllocator() != allocator;
}

void Assemble(abi::Address root) {
  for (const Piece& piece : shared.pieces) {
    const Word mask = (MaskOf(piece.bits) & (piece.mask_offset == kNever ? kNever : At(root + piece.mask_offset)))
                      << piece.to_bit % 8;
    Word& to = At(shared.trace_values + piece.to_bit / 8);
    to = (to & ~mask) | (At(root + piece.offset) << piece.to_bit % 8 & mask);
  }
}

// Each gives a bit for each of up to 64 words, which is set if they differ there.
Word Differences(const Word* one, const Word* other, Word count) {
  Word bits = 0;
  for (Word i = 0; i < count; ++i) bits |= Word{one[i] != other[i]} << i;
  return bits;
}

[[gnu::target("avx2")]] Word ManyDifferences(const Word* one, const Word* other, Word count) {
  using Words [[gnu::vector_size(32), gnu::aligned(8)]] = Word;
  using Signs [[gnu::vector_size(32)]] = double;
  const auto *ones = reinterpret_cast<const Words*>(one), *others = reinterpret_cast<const Words*>(other);
  if (count == kWordsAtOnce) {
    Words any = {};
    for (Word i = 0; i < kWordsAtOnce / 4; ++i) any |= ones[i] ^ others[i];
    if (__builtin_reduce_or(any) == 0) return 0;  // As for most of a memory.
  }
  Word bits = Differences(one + count / 4 * 4, other + count / 4 * 4, count % 4);
  for (Word i = count / 4; i-- > 0;)
    bits = bits << 4 | __builtin_ia32_movmskpd256(__builtin_bit_cast(Signs, ones[i] != others[i]));
  return bits;
}

template <auto kDifferences = Differences>
[[gnu::always_inline]] inline void LogChanges(abi::Address root) {
  Word* const first = &At(shared.log) + shared.log_words + sizeof(Record) / sizeof(Word);
  Word* next = first;
  Word number = 0;
  const bool logs_all = !has_sampled;
  for (const Span span : shared.spans) {
    const Word* now = &At(span.base == Span::Base::kRoot    ? AddressIn(root, shared.blocks, span.offset)
                          : span.base == Span::Base::kTrace ? shared.trace_values + span.offset
                                                            : span.offset);
    Word* const copy = shared.copies.begin() + number;
    for (Word done = 0; done < span.words; done += kWordsAtOnce) {
      const Word count = span.words - done < kWordsAtOnce ? span.words - done : kWordsAtOnce;
      Word bits = logs_all ? ~Word{0} >> (kWordsAtOnce - count) : kDifferences(now + done, copy + done, count);
      for (; bits != 0; bits &= bits - 1) {
        const Word i = done + __builtin_ctzll(bits);
        *next++ = number + i;
        *next++ = copy[i] = now[i];
      }
    }
    number += span.words;
  }
  if (next == first) return;
  reinterpret_cast<Record*>(first)[-1] = {sampled_evaluation, shared.time, static_cast<Word>(next - first) / 2};
  shared.log_words = next - &At(shared.log);
}

[[gnu::target("avx2")]] void LogManyChanges(abi::Address root) { LogChanges<ManyDifferences>(root); }

void Sample(Word evaluation) {
  sampled_evaluation = evaluation;
  abi::Address root = 0;
  if (shared.model_pointer != 0) {
    if (At(shared.model_pointer) == 0) return;
    root = At(At(shared.model_pointer) + shared.root_pointer_offset);
  }
  for (Block& block : shared.blocks) {
    const abi::Address object = At(AddressIn(root, shared.blocks, block.handle_offset));
    if (object == 0) return;  // The first evaluation makes them.
    block.root = At(object + block.root_pointer_offset);
  }
  if (shared.trace_functions.count != 0) Trace(root);
  Assemble(root);
  if (shared.condition.count != 0) {
    const bool holds = evaluation >= shared.orders.sample_from_evaluation &&
                       Holds(shared.condition, root, shared.blocks, shared.trace_values);
    // After its last evaluation, the bench may have changed the inputs.
    if (holds && evaluation == Simulation().evaluations) shared.matches.latest = {evaluation, shared.time};
  } else if (shared.copies.count < kFewestWordsForVectors) {
    LogChanges(root);
  } else {
    CallKeepingVectors(root, 0, reinterpret_cast<abi::Address>(LogManyChanges));
  }
  has_sampled = true;
}

bool StopFor(Why why) {
  shared.why = why;
  return true;
}

bool FlushIfDue() {
  if (Simulation().evaluations < shared.orders.flush_evaluation) return false;
  shared.has_run_tasks_code = 1;
  CallProgram(shared.flush_streams);
  return true;
}

}  // namespace

// Each returns whether to stop.
extern "C" {

bool OnBegin() {
  const Word now = Now();
  if (!has_begun && Now() != now) return StopFor(Why::kUnsteady);
  if (has_begun && now > shared.time) {
    if (++steps % kStepsRemembered == 0) {
      longest_step_before = longest_step;
      longest_step = 0;
    }
    if (now - shared.time > longest_step) longest_step = now - shared.time;
  }
  if (now < shared.time && shared.time_fell_from == 0) {
    shared.time_fell_from = shared.time;
    shared.time_fell_to = now;
  }
  shared.time = now;
  has_begun = true;
  if (Matches& matches = shared.matches; matches.latest.number != 0) {
    if (matches.latest.time != now) matches.settled = matches.latest;
    matches.latest.number = 0;
    if (shared.orders.stops_at_match && matches.settled.number != 0) return StopFor(Why::kBegin);
  }
  if (FlushIfDue()) return StopFor(Why::kFlushedAtBegin);
  if (now > shared.orders.near_time && last_was_skipped) return StopFor(Why::kMissed);
  return (now > shared.orders.until_time || shared.orders.stops_at_first_begin) && StopFor(Why::kBegin);
}

bool OnEnd() {
  Orders& orders = shared.orders;
  if (!has_begun) shared.time = Now();
  const Word evaluation = shared.ended_evaluation = Simulation().evaluations;
  const Word time = shared.ended_time = shared.time;
  if (FlushIfDue()) {
    orders.flush_evaluation = evaluation + orders.flush_stride;
    return StopFor(Why::kFlushedAtEnd);
  }
  const bool is_near =
      time >= orders.near_time ||
      orders.near_time - time < (longest_step > longest_step_before ? longest_step : longest_step_before);
  const bool is_last = evaluation >= orders.until_evaluation;
  last_was_skipped = !is_near && !is_last && evaluation < orders.sample_from_evaluation;
  if (last_was_skipped) return false;
  Sample(evaluation);
  if (has_altered) return StopFor(Why::kAltered);
  if (is_last) return StopFor(Why::kEnd);
  if (is_near && orders.near_stops > 0) {
    --orders.near_stops;
    return StopFor(Why::kNear);
  }
  return shared.log_words > shared.full_log_words && StopFor(Why::kLogIsFull);
}

bool OnDemand() {
  if (!has_begun || Simulation().is_evaluating == 0) {
    if (const Word now = Now(); now != 0) shared.time = now;  // The object that kept it may be gone.
  }
  Sample(Simulation().evaluations + (Simulation().is_evaluating == 0 ? 1 : 0));  // The next that would have ended.
  return StopFor(has_altered ? Why::kAltered : Why::kDemand);
}
}

}  // namespace tine::probe

#pragma GCC visibility pop
