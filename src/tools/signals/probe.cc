#include "tools/signals/probe.h"

extern "C" const std::uint8_t tine_probe_begin[], tine_probe_end[];

namespace tine {
namespace {

constexpr std::uint64_t kFullLogWords = 1 << 17;  // It stays in the processor's cache.
constexpr std::uint64_t kTraceBufferBytes = 4096;
constexpr std::string_view kTaskSymbol = "_ZN4tine5guest4taskE";  // It holds the heap's count of bytes.
constexpr std::string_view kFlushSymbol = "_ZN4tine5guest12FlushStreamsEv";

}  // namespace

void Watched::Prepare(const Signal& signal) {
  if (signal.base != Signal::Base::kTrace) return;
  if (signal.is_assembled) {
    assembled.push_back({signal.offset, signal.offset + signal.size_bytes});
  } else {
    needs_trace = true;
  }
}

Result<SignalProbe::Symbols> SignalProbe::Symbols::Of(const Program& program) {
  const auto find = [&](std::string_view name, bool is_code = false) -> Result<abi::Address> {
    const std::optional<abi::Address> address = AddressOfSymbol(program.elf(), name);
    if (address && (!is_code || (program.IsCode(*address) && program.IsCode(*address + abi::kHookBytes))))
      return *address;
    if (program.elf().symbols.empty()) {
      return Fail(ErrorKind::kBadInput,
                  "the run's program was stripped, and has no symbol {} to find its time by; link it without -s", name);
    }
    return Fail(ErrorKind::kBadInput,
                "the run's program was built before Tine 0.4.0, and does not report the ends of its evaluations; "
                "use `tine debug --task`, or build it again and rerun the test with the same --seed");
  };
  Symbols symbols = {TRY(find(abi::kSimulationSymbol)),      TRY(find(abi::kTimeSymbol)),
                     TRY(find(abi::kAskTimeSymbol)),         TRY(find("__tine_work_left")),
                     TRY(find(abi::kBeginHookSymbol, true)), TRY(find(abi::kEndHookSymbol, true)),
                     TRY(find("__wrap_exit", true)),         TRY(find(kFlushSymbol, true))};
  symbols.highest_time = AddressOfSymbol(program.elf(), abi::kHighestTimeSymbol);
  symbols.has_several_times = AddressOfSymbol(program.elf(), abi::kHasSeveralTimesSymbol);
  symbols.is_looking = AddressOfSymbol(program.elf(), abi::kIsLookingSymbol);
  const auto task = std::ranges::find(program.elf().symbols, kTaskSymbol, &ElfFile::Symbol::name);
  if (!symbols.is_looking && task != program.elf().symbols.end())
    symbols.allocator = {task->address, task->size / sizeof(std::uint64_t)};
  return symbols;
}

Result<abi::Simulation> SignalProbe::Symbols::ReadSimulation(const ReadMemory& memory) const {
  abi::Simulation read;
  TRY(memory(simulation, {reinterpret_cast<std::uint8_t*>(&read), sizeof read}));
  // A runtime of rules 13 noticed the turns of only two objects.
  for (abi::Simulation::Instances& each : read.instances) each.take_turns |= !highest_time && each.previous != 0;
  return read;
}

std::unexpected<Error> FailToTrace() {
  return Fail(ErrorKind::kBadInput,
              "working out this model's traced signals changes the task, as when a wire reads an associative array; "
              "peek or blame a register, or build the model afresh and rerun the test with --failed-in");
}

SignalProbe::SignalProbe(const Symbols& symbols, Tracer& tracer) : symbols_(symbols), tracer_(&tracer) {
  const ByteView code(tine_probe_begin, tine_probe_end);
  entries_ = ElementsOf<probe::Entries>(code.first(sizeof entries_))[0];
  std::ranges::copy(code, tracer.probe_memory().begin());
  shared_ = new (&tracer.probe_memory()[entries_.shared - monitor::kProbe.begin])
      probe::Shared{.simulation = symbols.simulation,
                    .context_time = symbols.context_time,
                    .ask_time = symbols.ask_time,
                    .work_left = symbols.work_left,
                    .flush_streams = symbols.flush_streams,
                    .is_looking = symbols.is_looking.value_or(0),
                    .allocator = symbols.allocator};
  for (const auto& [hook, entry] :
       {std::pair(symbols.begin_hook, entries_.on_begin), std::pair(symbols.end_hook, entries_.on_end)}) {
    Bytes jump = {0xff, 0x25, 0, 0, 0, 0};  // jmp *0(%rip)
    Append(jump, BytesOf(entry));
    tracer.ReplaceCode(hook, jump);
  }
}

void SignalProbe::Detach(const Program& program) {
  for (const abi::Address hook : {symbols_.begin_hook, symbols_.end_hook}) {
    const ByteView original = program.OriginalAt(hook);
    tracer_->ReplaceCode(hook, original.first(std::min(original.size(), abi::kHookBytes)));
  }
}

Result<MutableByteView> SignalProbe::Allocate(std::uint64_t size_bytes, abi::Address& address) {
  constexpr std::uint64_t kLineBytes = 64;
  if (size_bytes > monitor::kProbe.end - room_)
    return Fail(ErrorKind::kBadInput, "that is too much to watch at once; name a part of it");
  address = std::exchange(room_, (room_ + size_bytes + kLineBytes - 1) / kLineBytes * kLineBytes);
  return tracer_->probe_memory().subspan(address - monitor::kProbe.begin, size_bytes);
}

template <class T>
Result<> SignalProbe::Place(const std::vector<T>& items, probe::List<T>& list) {
  list.count = items.size();
  std::ranges::copy(items, reinterpret_cast<T*>(TRY(Allocate(items.size() * sizeof(T), list.address)).data()));
  return {};
}

Result<> SignalProbe::Watch(const Watched& watched) {
  constexpr std::uint64_t kWordBytes = sizeof(std::uint64_t);
  if (watched.model != nullptr) {
    shared_->model_pointer = symbols_.simulation + offsetof(abi::Simulation, instances) +
                             watched.model_index * sizeof(abi::Simulation::Instances);
    shared_->root_pointer_offset = watched.model->root_pointer_offset;
    std::vector<probe::Block> blocks;
    for (const PlacedBlock& block : watched.model->placed) {
      blocks.push_back({block.handle_offset, block.root_pointer_offset, 0});
    }
    TRY(Place(blocks, shared_->blocks));
    if (watched.needs_trace || !watched.assembled.empty())
      trace_values_ = TRY(Allocate(watched.model->trace.values_bytes, shared_->trace_values));
    TRY(PreparePieces(watched));
    if (watched.needs_trace) TRY(PrepareTrace(watched.model->trace));
  }
  std::uint64_t words = 0;
  for (const probe::Span& span : watched.spans) words += span.words;
  TRY(Place(watched.spans, shared_->spans));
  TRY(Place(watched.condition, shared_->condition));
  TRY(Allocate(words * kWordBytes, shared_->copies.address));
  shared_->copies.count = words;
  shared_->full_log_words = kFullLogWords;
  log_ = TRY(Allocate((kFullLogWords + 2 * (words + 1)) * kWordBytes + sizeof(probe::Record), shared_->log));
  return {};
}

Result<> SignalProbe::PreparePieces(const Watched& watched) {
  constexpr std::uint64_t kMostBits = 56;
  std::vector<probe::Piece> pieces;
  for (const RtlPiece& piece : watched.model->trace.pieces) {
    if (std::ranges::none_of(watched.assembled, [&](abi::Range each) { return each.Contains(piece.to_bit / 8); }))
      continue;
    for (std::uint64_t done = 0; done < std::min<std::uint64_t>(piece.bits, RtlVariable::kMostBits);
         done += kMostBits) {
      pieces.push_back({piece.offset + done / 8, piece.mask_offset ? *piece.mask_offset + done / 8 : probe::kNever,
                        std::min(piece.bits - done, kMostBits), piece.to_bit + done});
    }
  }
  return Place(pieces, shared_->pieces);
}

Result<> SignalProbe::PrepareTrace(const RtlTrace& trace) {
  TRY(Place(trace.constant_functions, shared_->constant_functions));
  TRY(Place(trace.functions, shared_->trace_functions));
  TRY(Place(trace.change_functions, shared_->change_functions));
  TRY(Place(trace.activity_flag_offsets, shared_->activity_flag_offsets));
  TRY(Place(trace.event_flag_offsets, shared_->event_flag_offsets));
  TRY(Allocate(trace.event_flag_offsets.size(), shared_->saved_event_flags));
  shared_->base_code_offset = trace.base_code_offset;
  abi::Address zeros = 0;
  TRY(Allocate(trace.values_bytes, zeros));
  const MutableByteView buffer = TRY(Allocate(kTraceBufferBytes, shared_->trace_buffer));
  shared_->trace_values_pointer = shared_->trace_buffer + trace.values_pointer_offset;
  for (const std::uint64_t offset : trace.table_pointer_offsets) {
    if (offset <= buffer.size() - sizeof zeros) std::ranges::copy(BytesOf(zeros), &buffer[offset]);
  }
  return {};
}

std::optional<probe::Why> SignalProbe::TakeStop() const {
  if (tracer_->registers()[REG_RIP] != entries_.after_stop) return std::nullopt;
  const probe::Why why = std::exchange(shared_->why, probe::Why::kNone);
  if (why == probe::Why::kNone) return std::nullopt;
  const bool begins = why == probe::Why::kBegin || why == probe::Why::kMissed || why == probe::Why::kUnsteady ||
                      why == probe::Why::kFlushedAtBegin;
  tracer_->registers().Set(REG_RIP, (begins ? symbols_.begin_hook : symbols_.end_hook) + abi::kHookBytes);
  return why;
}

bool SignalProbe::is_running() const {
  return shared_->calling != 0 || monitor::kProbe.Contains(tracer_->registers()[REG_RIP]);
}

bool SignalProbe::AbandonAskingForTime() const {
  if (shared_->calling != symbols_.ask_time) return false;
  tracer_->registers().Set(REG_RAX, 0);
  tracer_->registers().Set(REG_RIP, entries_.abandon_call);
  return true;
}

std::span<const std::uint64_t> SignalProbe::TakeLog() const {
  const std::span all(reinterpret_cast<const std::uint64_t*>(log_.data()), log_.size() / sizeof(std::uint64_t));
  const std::uint64_t words = std::exchange(shared_->log_words, 0);
  return all.first(std::min(words, all.size()));
}

}  // namespace tine
