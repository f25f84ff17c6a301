#include "execute/dwarf/backtrace.h"

#include <elfutils/libdwfl.h>

#include <memory>
#include <ranges>

#include "base/codec.h"
#include "base/process.h"
#include "execute/dwarf/entries.h"
#include "execute/dwarf/sequence.h"

namespace tine {
namespace {

constexpr std::size_t kRsp = 7, kRip = 16;
constexpr pid_t kThread = 1;
constexpr int kMostScopes = 256;
constexpr std::uint64_t kMostDescribingBytes = 192 << 20;
constexpr std::chrono::seconds kLongestDescribing{20};

struct Unwinding {
  const StackTop& top;
  const ReadMemory& memory;
  std::size_t most;
  std::vector<abi::Address> instructions;
};

constexpr Dwfl_Callbacks kFileCallbacks = {
    .find_elf =
        [](Dwfl_Module*, void** file, const char*, Dwarf_Addr, char**, Elf** elf) {
          const std::string_view bytes = AsText(static_cast<const ElfFile*>(*file)->file);
          *elf = elf_memory(const_cast<char*>(bytes.data()), bytes.size());
          return -1;
        },
    .find_debuginfo = [](auto...) { return -1; },
};

constexpr Dwfl_Thread_Callbacks kThreadCallbacks = {
    .next_thread = [](Dwfl*, void* unwinding,
                      void** thread) { return std::exchange(*thread, unwinding) ? 0 : kThread; },
    .memory_read =
        [](Dwfl*, Dwarf_Addr address, Dwarf_Word* word, void* unwinding) {
          const Result<std::uint64_t> read = ReadWord(address, static_cast<Unwinding*>(unwinding)->memory);
          *word = read.value_or(0);
          return read.has_value();
        },
    .set_initial_registers =
        [](Dwfl_Thread* thread, void* unwinding) {
          const auto& registers = static_cast<Unwinding*>(unwinding)->top.registers;
          return dwfl_thread_state_registers(thread, 0, registers.size(), registers.data());
        },
};

int AddInstruction(Dwfl_Frame* frame, void* argument) {
  Unwinding& unwinding = *static_cast<Unwinding*>(argument);
  Dwarf_Addr address = 0;
  if (!dwfl_frame_pc(frame, &address, nullptr)) return DWARF_CB_ABORT;
  const bool after = !unwinding.instructions.empty() || unwinding.top.after_instruction;  // A call, if not the first.
  unwinding.instructions.push_back(after ? address - 1 : address);
  return unwinding.instructions.size() < unwinding.most ? DWARF_CB_OK : DWARF_CB_ABORT;
}

std::vector<abi::Address> Unwind(const ElfFile& file, Unwinding unwinding) {
  const std::unique_ptr<Dwfl, decltype(&dwfl_end)> session(dwfl_begin(&kFileCallbacks), &dwfl_end);
  Dwfl_Module* module =
      dwfl_report_module(session.get(), "program", file.loads.front().header.p_vaddr, abi::kImage.end);
  if (module == nullptr) return {};
  void** user_data = nullptr;
  dwfl_module_info(module, &user_data, nullptr, nullptr, nullptr, nullptr, nullptr, nullptr);
  *user_data = const_cast<ElfFile*>(&file);
  dwfl_report_end(session.get(), nullptr, nullptr);
  if (dwfl_attach_state(session.get(), nullptr, kThread, &kThreadCallbacks, &unwinding)) {
    dwfl_getthread_frames(session.get(), kThread, AddInstruction, &unwinding);
  }
  return std::move(unwinding.instructions);
}

// Adds the function that holds an address, and those inlined there, outermost first. dwarf_getscopes would miss any
// that is defined in a namespace.
bool AddFunctionsAt(abi::Address address, Dwarf_Die scope, int depth, std::vector<Dwarf_Die>& functions) {
  if (depth > kMostScopes) return false;
  for (Dwarf_Die child : ChildrenOf(scope)) {
    const int tag = dwarf_tag(&child);
    if (tag == DW_TAG_namespace && AddFunctionsAt(address, child, depth + 1, functions)) return true;
    if (dwarf_haspc(&child, address) != 1) continue;
    if (tag == DW_TAG_subprogram || tag == DW_TAG_inlined_subroutine) functions.push_back(child);
    AddFunctionsAt(address, child, depth + 1, functions);
    return true;
  }
  return false;
}

std::string NameOf(Dwarf_Die function) {
  Dwarf_Attribute attribute;
  const char* name = dwarf_formstring(dwarf_attr_integrate(&function, DW_AT_linkage_name, &attribute));
  if (name == nullptr) name = dwarf_diename(&function);
  return name == nullptr ? "" : Demangle(name);
}

// A long path is cut at its start, since its end says more.
std::string PrintablePath(const char* path) {
  constexpr std::size_t kMostBytes = 150;
  const std::string_view text = path == nullptr ? "" : path;
  return Printable(text.substr(text.size() - std::min(text.size(), kMostBytes)));
}

void AddFramesAt(abi::Address address, const Program& program, const DwarfFile& file, std::vector<StackFrame>& frames) {
  StackFrame frame{.instruction = address};
  std::vector<Dwarf_Die> functions;
  Dwarf_Files* paths = nullptr;
  for (Dwarf_Die unit : UnitsOf(file)) {
    if (dwarf_haspc(&unit, address) != 1) continue;
    AddFunctionsAt(address, unit, 0, functions);
    dwarf_getsrcfiles(&unit, &paths, nullptr);
    Dwarf_Line* line = dwarf_getsrc_die(&unit, address);
    frame.path = PrintablePath(dwarf_linesrc(line, nullptr, nullptr));
    if (int number = 0; dwarf_lineno(line, &number) == 0) frame.line = number;
    break;
  }
  for (; functions.size() > 1; functions.pop_back()) {
    frame.function = NameOf(functions.back());
    frames.push_back(frame);
    frame.path =
        PrintablePath(dwarf_filesrc(paths, NumberOf(functions.back(), DW_AT_call_file).value_or(0), nullptr, nullptr));
    frame.line = static_cast<std::uint32_t>(NumberOf(functions.back(), DW_AT_call_line).value_or(0));
  }
  frame.function = program.SymbolAt(address).value_or(Symbol()).name;
  frames.push_back(frame);
}

}  // namespace

StackTop StackTopOf(const gregset_t& registers, bool after_instruction) {
  constexpr int kOrder[] = {REG_RAX, REG_RDX, REG_RCX, REG_RBX, REG_RSI, REG_RDI, REG_RBP, REG_RSP, REG_R8,
                            REG_R9,  REG_R10, REG_R11, REG_R12, REG_R13, REG_R14, REG_R15, REG_RIP};
  StackTop top = {.after_instruction = after_instruction};
  std::ranges::transform(kOrder, top.registers.begin(), [&](int name) { return registers[name]; });
  return top;
}

std::vector<StackFrame> Backtrace(const Program& program, StackTop top, const ReadMemory& memory, std::size_t most) {
  const DwarfFile file(program.elf());
  if (file.elf() == nullptr) return {};
  if (!program.IsCode(top.registers[kRip])) {  // Most likely a call through a bad pointer.
    top.registers[kRip] = ReadWord(top.registers[kRsp], memory).value_or(0);
    top.registers[kRsp] += sizeof(abi::Address);
    top.after_instruction = true;
  }
  const std::vector<abi::Address> instructions = Unwind(program.elf(), {top, memory, most});
  // A few forged tables can make libdw take any amount of memory, and merely waiting for a failed run leads here.
  const std::optional<Bytes> described = InBoundedProcess(kMostDescribingBytes, kLongestDescribing, [&] {
    std::vector<StackFrame> frames;
    for (const abi::Address address : instructions) {
      if (frames.size() < most) AddFramesAt(address, program, file, frames);
    }
    return Encode(frames);
  });
  if (auto frames = Decode<std::vector<StackFrame>>(described.value_or(Bytes()), "a backtrace"))
    return *std::move(frames);
  std::vector<StackFrame> frames;
  for (const abi::Address address : instructions) {
    frames.push_back({address, program.SymbolAt(address).value_or(Symbol()).name});
  }
  return frames;
}

}  // namespace tine
