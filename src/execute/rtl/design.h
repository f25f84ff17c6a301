// A program's Verilated models, in the RTL's terms. The link works this out (describe_design.h), and keeps it in the
// program file with the debug information. See docs/formats/design.md.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "abi/layout.h"
#include "execute/program/elf_file.h"

namespace tine {

struct RtlBounds {
  std::int32_t left = 0;
  std::int32_t right = 0;
  TINE_FIELDS(left, right)
  bool operator==(const RtlBounds&) const = default;
  std::uint64_t count() const { return std::abs(std::int64_t{left} - right) + 1; }
};

// A variable, or a memory of them.
struct RtlVariable {
  enum class Kind : std::uint8_t { kBits, kReal, kString, kOther, kLast = kOther };
  static constexpr std::uint32_t kMostBits = 1 << 24;

  // An unpacked one.
  struct Dimension {
    std::uint32_t position = 0;       // In the name, where its index goes.
    std::optional<std::int64_t> low;  // The RTL's index of the first word, if that is known.
    std::uint64_t count = 0;
    std::uint64_t stride_bytes = 0;
    TINE_FIELDS(position, low, count, stride_bytes)
  };
  using Bounds = RtlBounds;

  std::string name;  // "tb.cpu.lane[2].regs".
  Kind kind = Kind::kBits;
  std::uint64_t offset = 0;  // From the model's root; or, if it is traced, in the trace's values.
  std::uint32_t bits = 0;
  std::int32_t lowest_bit = 0;
  std::vector<Dimension> words;
  std::vector<Bounds> packed;     // Outermost first, as far as they are known.
  std::uint32_t assignments = 0;  // An index into its model's.
  std::optional<Bounds> range;    // Of all its bits, as a waveform declares it, if that is known.
  bool is_forced = false;         // Then it is kOther: no member has its value while a `force` lasts.
  bool is_event = false;          // Likewise: it has no value.
  std::uint32_t drive_rank = 0;   // See DriveOrder. Before 0.7.0, always 0.
  TINE_FIELDS(name, kind, offset, bits, lowest_bit, words, packed, assignments)
  TINE_ADDED_FIELDS(range, is_forced, is_event, drive_rank)
  bool Valid() const;
};

// The lowest bits of a member, which go into the trace's values. A later piece overwrites an earlier one.
struct RtlPiece {
  std::uint64_t offset = 0;                  // From the root.
  std::optional<std::uint64_t> mask_offset;  // Of a member that says which of them count.
  std::uint64_t bits = 0;
  std::uint64_t to_bit = 0;
  TINE_FIELDS(offset, mask_offset, bits, to_bit)
};

// How to have a model that was built for tracing work out all of its signals. The functions take its root and a
// VerilatedTraceBuffer, and store each value at its code among the buffer's previous values.
struct RtlTrace {
  std::vector<RtlVariable> signals;  // Several names may share an offset.
  std::vector<abi::Address> constant_functions;
  std::vector<abi::Address> functions;
  std::uint64_t values_bytes = 0;
  std::int64_t base_code_offset = 0;  // From the root.
  std::uint64_t values_pointer_offset = 0;
  std::vector<std::uint64_t> table_pointer_offsets;  // If these lead to zeros, the buffer writes no file.
  std::vector<std::uint64_t> event_flag_offsets;     // From the root. Nor does it then, while these are clear.
  // These store only the values that have changed, which is quicker. They look at all while each of the flags is set.
  std::vector<abi::Address> change_functions;
  std::vector<std::int64_t> activity_flag_offsets;  // From the root.
  // The same, with no function, for what Verilator keeps in several members. A plain build has these too.
  std::vector<RtlPiece> pieces;
  TINE_FIELDS(signals, constant_functions, functions, values_bytes, base_code_offset, values_pointer_offset,
              table_pointer_offsets, event_flag_offsets)
  TINE_ADDED_FIELDS(change_functions, activity_flag_offsets, pieces)
};

// An instance that is a model of its own, as --hierarchical makes.
struct RtlBlock {
  std::string path;                 // "tb.core[1]".
  std::string module;               // That model's `top`.
  std::uint64_t handle_offset = 0;  // Of the pointer to that model.
  TINE_FIELDS(path, module, handle_offset)
};

// An output port that the model does not have by its own name.
struct RtlOutput {
  std::string name;
  std::string kept_as;  // A variable that is connected to all of it. Empty if there is none, as for most wires.
  TINE_FIELDS(name, kept_as)
};

// A block, at any depth, whose variables have been put among a model's own. See blocks.h.
struct PlacedBlock {
  std::string model;  // Its class.
  std::uint64_t handle_offset = 0;
  std::uint64_t root_pointer_offset = 0;
};

struct RtlModel {
  std::string name;     // Of its class.
  std::string top;      // Its top module.
  std::string lacking;  // If it has no variables: why, and what to do.
  std::uint64_t root_pointer_offset = 0;
  std::int32_t time_exponent = -12;  // Its precision, as a power of ten of seconds.
  std::vector<RtlVariable> held;     // Those that are kept up to date.
  RtlTrace trace;
  std::vector<std::string> assignments = {""};  // Each lists the lines that assign to a variable: "cpu.v:12, cpu.v:40".
  std::vector<std::string> declared;            // The last part of each name that the RTL declares, in order.
  std::vector<RtlVariable> assembled;  // Forced or split. They lie in the trace's values, and are made of its `pieces`.
  std::optional<std::string> unconfirmed;  // Why Verilator gave no bounds; empty if it did. Before rules 14, nothing.
  bool has_unread_trace = false;           // It was built for tracing, but `trace` is empty.
  std::vector<RtlBlock> blocks;
  // Nothing before 0.8.0, or without Verilator's tree; an input port then has no lines either.
  std::optional<std::vector<RtlOutput>> outputs;
  // These two are never stored.
  std::vector<PlacedBlock> placed;  // Each comes after the one that has its handle.
  bool is_block = false;
  TINE_FIELDS(name, top, lacking, root_pointer_offset, time_exponent, held, trace, assignments, declared)
  TINE_ADDED_FIELDS(assembled, unconfirmed, has_unread_trace, blocks, outputs)
  bool Valid() const;
};

struct RtlDesign {
  std::vector<RtlModel> models;  // In the order of abi::kModelsSection.
  TINE_FIELDS(models)
  TINE_ADDED_FIELDS()
};

// kBadInput if the program has none. What an older link only guessed is left out, and blocks are placed.
Result<RtlDesign> ReadDesign(const ElfFile& program);
// To a program file that has not yet been stamped.
Result<> AddDesign(const std::filesystem::path& program, const RtlDesign& design);

std::optional<abi::Address> AddressOfSymbol(const ElfFile& program, std::string_view name);
// Where it has its abi::ModelClasses. Nothing, if it is stripped or was built before 0.4.0.
std::optional<abi::Range> ModelClassesOf(const ElfFile& program);

// How many bytes Verilator keeps that many bits in.
std::uint32_t BytesForBits(std::uint32_t bits);

}  // namespace tine
