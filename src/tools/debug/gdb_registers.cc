#include "tools/debug/gdb_registers.h"

#include <fmt/format.h>
#include <ucontext.h>

#include <algorithm>

#include "tools/debug/gdb_link.h"

namespace tine {
namespace {

struct Register {
  enum class Home : std::uint8_t { kGeneral, kVector, kThreadPointer, kGsBase, kZero };

  std::string name;
  std::size_t size_bytes;
  std::string_view type;
  Home home = Home::kZero;
  std::size_t offset = 0;  // In its home.
  std::size_t stored_bytes = size_bytes;
};
using enum Register::Home;

// gdb knows these by their names, and expects each to have just these registers.
struct Feature {
  std::string_view name;
  std::vector<Register> registers;
  std::string_view types = {};
};

// Where XSAVE puts things.
constexpr std::size_t kMxcsr = 24, kX87Stack = 32, kXmm = 160, kSavedComponents = 512, kYmmHigh = 576;
constexpr std::uint8_t kX87SseAndAvx = 0b111;

constexpr std::string_view kXmmTypes = R"(
<vector id="v4f" type="ieee_single" count="4"/><vector id="v2d" type="ieee_double" count="2"/>
<vector id="v16i8" type="int8" count="16"/><vector id="v4i32" type="int32" count="4"/>
<vector id="v2i64" type="int64" count="2"/>
<union id="vec128"><field name="v4_float" type="v4f"/><field name="v2_double" type="v2d"/>
<field name="v16_int8" type="v16i8"/><field name="v4_int32" type="v4i32"/><field name="v2_int64" type="v2i64"/>
<field name="uint128" type="uint128"/></union>)";

void AddBank(std::vector<Register>& to, int count, const Register& first) {
  for (int i = 0; i < count; ++i) {
    to.push_back(
        {fmt::format(fmt::runtime(first.name), i), first.size_bytes, first.type, kVector, first.offset + 16 * i});
  }
}

std::vector<Register> CoreRegisters() {
  constexpr std::pair<const char*, int> kNames[] = {
      {"rax", REG_RAX}, {"rbx", REG_RBX}, {"rcx", REG_RCX}, {"rdx", REG_RDX}, {"rsi", REG_RSI}, {"rdi", REG_RDI},
      {"rbp", REG_RBP}, {"rsp", REG_RSP}, {"r8", REG_R8},   {"r9", REG_R9},   {"r10", REG_R10}, {"r11", REG_R11},
      {"r12", REG_R12}, {"r13", REG_R13}, {"r14", REG_R14}, {"r15", REG_R15}, {"rip", REG_RIP}};
  std::vector<Register> core;
  for (const auto& [name, index] : kNames) {
    const char* type = index == REG_RIP ? "code_ptr" : index == REG_RSP || index == REG_RBP ? "data_ptr" : "int64";
    core.push_back({name, 8, type, kGeneral, index * sizeof(greg_t)});
  }
  core.push_back({"eflags", 4, "int32", kGeneral, REG_EFL * sizeof(greg_t)});
  for (const char* name : {"cs", "ss", "ds", "es", "fs", "gs"}) core.push_back({name, 4, "int32"});
  AddBank(core, 8, {"st{}", 10, "i387_ext", kVector, kX87Stack});
  core.push_back({"fctrl", 4, "int", kVector, 0, 2});
  core.push_back({"fstat", 4, "int", kVector, 2, 2});
  for (const char* name : {"ftag", "fiseg", "fioff", "foseg", "fooff", "fop"}) core.push_back({name, 4, "int"});
  return core;
}

const std::vector<Feature>& Features() {
  static const std::vector<Feature> features = [] {
    std::vector<Register> sse, avx;
    AddBank(sse, 16, {"xmm{}", 16, "vec128", kVector, kXmm});
    sse.push_back({"mxcsr", 4, "int", kVector, kMxcsr});
    AddBank(avx, 16, {"ymm{}h", 16, "uint128", kVector, kYmmHigh});
    return std::vector<Feature>{{"core", CoreRegisters()},
                                {"sse", sse, kXmmTypes},
                                {"linux", {{"orig_rax", 8, "int"}}},
                                {"segments", {{"fs_base", 8, "int", kThreadPointer}, {"gs_base", 8, "int", kGsBase}}},
                                {"avx", avx}};
  }();
  return features;
}

// Empty unless the thread will load it from there.
MutableByteView StorageOf(const Register& r, const RegisterHomes& homes) {
  if (r.home == kVector) return homes.vectors.subspan(r.offset, r.stored_bytes);
  if (r.home == kGeneral) return homes.general.subspan(r.offset, r.stored_bytes);
  return {};
}

}  // namespace

std::string DescribeRegisters() {
  std::string xml = "<target><architecture>i386:x86-64</architecture><osabi>GNU/Linux</osabi>";
  for (const Feature& feature : Features()) {
    xml += fmt::format(R"(<feature name="org.gnu.gdb.i386.{}">{})", feature.name, feature.types);
    for (const Register& r : feature.registers) {
      xml += fmt::format(R"(<reg name="{}" bitsize="{}" type="{}"/>)", r.name, r.size_bytes * 8, r.type);
    }
    xml += "</feature>";
  }
  return xml + "</target>";
}

Bytes ReadRegisters(const RegisterHomes& homes) {
  Bytes all;
  for (const Feature& feature : Features()) {
    for (const Register& r : feature.registers) {
      const std::size_t end = all.size() + r.size_bytes;
      if (r.home == kThreadPointer) Append(all, BytesOf(homes.thread_pointer));
      if (r.home == kGsBase) Append(all, BytesOf(homes.gs_base));
      Append(all, StorageOf(r, homes));
      all.resize(end);
    }
  }
  return all;
}

std::string RegistersForGdb(ByteView all, bool reads_xml) {
  constexpr std::size_t kUpperHalvesBytes = 16 * 16;
  return ToHex(reads_xml ? all : all.first(all.size() - kUpperHalvesBytes));
}

void WriteRegister(const RegisterHomes& homes, std::size_t number, ByteView value) {
  for (const Feature& feature : Features()) {
    for (const Register& r : feature.registers) {
      if (number-- != 0) continue;
      const MutableByteView storage = StorageOf(r, homes);
      std::copy_n(value.begin(), std::min(value.size(), storage.size()), storage.begin());
      // A component that is not marked as saved is reset rather than loaded.
      if (r.home == kVector) homes.vectors[kSavedComponents] |= kX87SseAndAvx;
    }
  }
}

}  // namespace tine
