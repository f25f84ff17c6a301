#include "execute/program/instruction.h"

#include <gmock/gmock.h>

#include "execute/program/scan.h"

namespace tine {
namespace {

using Kind = Instruction::Kind;
using namespace std::string_view_literals;

struct Example {
  std::string_view name;
  std::string_view code;
};

void ExpectAll(Kind kind, std::initializer_list<Example> examples) {
  for (const auto& [name, code] : examples) {
    const Instruction instruction = Instruction::Decode(AsBytes(code));
    EXPECT_EQ(instruction.name(), name);
    EXPECT_EQ(instruction.kind, kind) << name;
    EXPECT_EQ(instruction.length, code.size()) << name;
  }
}

TEST(Instruction, OrdinaryCodeRunsNatively) {
  // clang-format off
  ExpectAll(Kind::kNative, {
      {"syscall", "\x0f\x05"}, {"ud2", "\x0f\x0b"}, {"int3", "\xcc"}, {"pause", "\xf3\x90"}, {"sahf", "\x9e"},
      {"nop", "\xf3\x0f\x1e\xfa"}, {"nop", "\xf3\x48\x0f\x1e\xc8"},  // endbr64, rdsspq
      {"fscale", "\xd9\xfd"}, {"fldenv", "\xd9\x20"}, {"fnstcw", "\xd9\x38"},
      {"stmxcsr", "\x0f\xae\x18"}, {"mfence", "\x0f\xae\xf0"}, {"prefetchw", "\x0f\x0d\x08"},
      {"tzcnt", "\xf3\x0f\xbc\xc0"}, {"lzcnt", "\xf3\x0f\xbd\xc0"}, {"crc32", "\xf2\x0f\x38\xf1\xc0"},
      {"vzeroupper", "\xc5\xf8\x77"}, {"vfmadd132ps", "\xc4\xe2\x79\x98\xc0"}, {"cmpxchg16b", "\x48\x0f\xc7\x08"},
      {"vpmaskmovd", "\xc4\xe2\x79\x8c\x00"sv}});
  ExpectAll(Kind::kBranch, {{"ret", "\xc3"}, {"jmp", "\x3e\xff\xe0"}, {"call", "\x66\x66\x48\xe8\1\1\1\1"}});
  // clang-format on
}

TEST(Instruction, AllThatCanDifferIsCaught) {
  // clang-format off
  ExpectAll(Kind::kClock, {{"rdtsc", "\x0f\x31"}, {"rdtscp", "\x0f\x01\xf9"}, {"rdpmc", "\x0f\x33"}});
  ExpectAll(Kind::kPartialRemainder, {{"fprem", "\xd9\xf8"}});
  ExpectAll(Kind::kEntropy, {{"rdrand", "\x0f\xc7\xf0"}, {"rdseed", "\x0f\xc7\xf8"}});
  ExpectAll(Kind::kApproximation, {{"rsqrtps", "\x0f\x52\xc0"}, {"vrcpss", "\xc5\xfa\x53\xc0"}});
  ExpectAll(Kind::kTranscendental, {{"fsin", "\xd9\xfe"}, {"fyl2x", "\xd9\xf1"}, {"f2xm1", "\xd9\xf0"}});
  ExpectAll(Kind::kProcessorState, {
      {"rdpid", "\xf3\x0f\xc7\xf8"}, {"lsl", "\x0f\x03\xc0"}, {"lar", "\x0f\x02\xc0"}, {"verr", "\x0f\x00\xe0"sv},
      {"sgdt", "\x0f\x01\x01"}, {"sidt", "\x0f\x01\x08"}, {"sldt", "\x0f\x00\xc0"sv}, {"str", "\x0f\x00\xc8"sv},
      {"smsw", "\x0f\x01\xe0"}, {"xsave", "\x0f\xae\x20"}, {"xsavec", "\x0f\xc7\x20"}, {"xrstor", "\x0f\xae\x28"},
      {"fxsave", "\x0f\xae\x01"}, {"fnsave", "\xdd\x30"}, {"fnstenv", "\x66\xd9\x30"},
      {"mov", "\x8c\xc8"}, {"mov", "\x8e\xe8"}, {"push", "\x0f\xa0"}, {"pop", "\x0f\xa9"}, {"lfs", "\x0f\xb4\x01"},
      {"rdgsbase", "\xf3\x0f\xae\xc8"}, {"wrfsbase", "\xf3\x0f\xae\xd0"}, {"rdpkru", "\x0f\x01\xee"},
      {"wrpkru", "\x0f\x01\xef"}, {"pushfq", "\x9c"}, {"popfq", "\x9d"}, {"lahf", "\x9f"},
      {"ret", "\x66\xc3"}, {"bswap", "\x66\x0f\xc8"}});
  ExpectAll(Kind::kBeyondV3, {
      {"xbegin", "\xc7\xf8\1\1\1\1"}, {"xtest", "\x0f\x01\xd6"}, {"vaddps", "\x62\xf1\x7c\x48\x58\xc0"},
      {"vaddps", "\x62\xf1\x7c\x08\x58\xc0"}, {"kmovw", "\xc5\xf8\x90\xc0"}, {"aesenc", "\x66\x0f\x38\xdc\xc0"},
      {"sha1msg1", "\x0f\x38\xc9\xc0"}, {"pclmulqdq", "\x66\x0f\x3a\x44\xc0\x01"}, {"adcx", "\x66\x0f\x38\xf6\xc0"},
      {"vaesenc", "\xc4\xe2\x79\xdc\xc0"}, {"vpclmulqdq", "\xc4\xe3\x79\x44\xc0\x01"},
      {"extrq", "\x66\x0f\x79\xc0"}, {"incsspd", "\xf3\x0f\xae\xe8"}});
  ExpectAll(Kind::kIllegal, {
      {"int", "\xcd\x80"}, {"sysenter", "\x0f\x34"}, {"jmp", "\xff\x28"}, {"ret", "\xcb"}, {"iretq", "\x48\xcf"},
      {"in", "\xec"}, {"invalid", "\x06"}});
  // clang-format on
}

TEST(Instruction, FindsAnOperandInMemory) {
  AddressRegisters registers = {.instruction = 0x1000, .thread_pointer = 0x5000};
  registers.general[4] = 0x1'0000'0200;
  registers.general[9] = 3;
  EXPECT_EQ(OperandAddress(AsBytes("\x42\xd9\x74\x8c\xf0"), registers), 0x1'0000'0200 + 4 * 3 - 16);
  EXPECT_EQ(OperandAddress(AsBytes("\xd9\x35\x10\0\0\0"sv), registers), 0x1000 + 6 + 16);
  EXPECT_EQ(OperandAddress(AsBytes("\x64\x67\xd9\x34\x24"), registers), 0x5200);
}

// Each function reaches to the next.
void PatchCode(ByteView original, MutableByteView code, std::vector<std::size_t> starts) {
  CodeClues clues;
  starts.push_back(0);
  for (const std::size_t start : starts) clues.functions.push_back({start, code.size()});
  ASSERT_TRUE(tine::PatchCode(original, code, clues));
}

TEST(Scan, PatchesWholeInstructionsAndFallsBackIntoStepAtEachStart) {
  // `rdtsc`, a `mov` whose immediate looks like two more, and the stray first byte of another `mov`.
  const Bytes function = {0x0f, 0x31, 0xb8, 0x0f, 0x31, 0x0f, 0x31, 0xb8};
  const Bytes patched = {kTrapByte, kTrapByte, 0xb8, 0x0f, 0x31, 0x0f, 0x31, kTrapByte};
  Bytes code, expected;
  std::vector<std::size_t> starts = {~0ULL};
  while (code.size() < 1 << 20) {  // Enough for several threads.
    starts.push_back(code.size());
    Append(code, function);
    Append(expected, patched);
  }
  PatchCode(Bytes(code), code, starts);
  EXPECT_TRUE(code == expected);
}

bool FirstInstructionTraps(std::string_view original) {
  Bytes code = ToBytes(AsBytes(original));
  PatchCode(AsBytes(original), code, {});
  return code[0] == kTrapByte;
}

TEST(Scan, TrapsAnInstructionWhoseUndefinedFlagIsRead) {
  const std::string imul = "\x0f\xaf\xc1", shl_cl = "\xd3\xe0", test = "\x85\xc0", ret = "\xc3";
  const std::string setz = "\x0f\x94\xc0", seto = "\x0f\x90\xc0", jump_over_one = "\xeb\x01", spin = "\xeb\xfe";
  EXPECT_TRUE(FirstInstructionTraps(imul + setz));
  EXPECT_TRUE(FirstInstructionTraps(imul + jump_over_one + ret + setz));
  EXPECT_TRUE(FirstInstructionTraps(imul + shl_cl + setz));
  EXPECT_TRUE(FirstInstructionTraps(shl_cl + seto));

  EXPECT_FALSE(FirstInstructionTraps(imul + seto));
  EXPECT_FALSE(FirstInstructionTraps(imul + test + setz));
  EXPECT_FALSE(FirstInstructionTraps(imul + ret + setz));
  EXPECT_FALSE(FirstInstructionTraps(imul + spin));
}

// A mark for each byte that traps.
std::string Traps(std::string_view original, std::vector<std::size_t> starts = {}) {
  Bytes code = ToBytes(AsBytes(original));
  PatchCode(AsBytes(original), code, std::move(starts));
  std::string marks;
  for (const std::uint8_t byte : code) marks += byte == kTrapByte ? 'x' : '.';
  return marks;
}

TEST(Scan, FollowsAFlagAnyDistance) {
  std::string moves;
  for (int i = 0; i < 100'000; ++i) moves += "\x89\xc1";
  EXPECT_TRUE(FirstInstructionTraps("\x0f\xaf\xc1" + moves + "\x0f\x94\xc0"));
}

TEST(Scan, NoFlagSurvivesACallOrAReturn) {
  const std::string setz = "\x0f\x94\xc0", test = "\x85\xc0", ret = "\xc3", trap = "\x0f\x0b", call_rax = "\xff\xd0";
  const std::string jump_over_five = "\x72\x05", call_over_four("\xe8\x04\0\0\0", 5);
  EXPECT_EQ(Traps(call_rax + setz), "xx...");
  EXPECT_EQ(Traps(call_rax + test + setz), ".......");
  EXPECT_EQ(Traps(test + setz, {2}), "..xxx");
  EXPECT_EQ(Traps(test + jump_over_five + call_over_four + setz + ret + ret, {13}), "....xxxxx.....");
  EXPECT_EQ(Traps(test + jump_over_five + call_over_four + setz + ret + trap, {13}), "...............");
}

TEST(Scan, FollowsAFlagThroughAnIndirectJump) {
  const std::string imul = "\x0f\xaf\xc1", setz = "\x0f\x94\xc0", test = "\x85\xc0", jump_rax = "\xff\xe0";
  EXPECT_EQ(Traps(imul + jump_rax + setz), "xxx.....");
  EXPECT_EQ(Traps(imul + jump_rax + "\x90" + setz), "xxx......");
  EXPECT_EQ(Traps(test + jump_rax + setz), ".......");
  EXPECT_EQ(Traps(imul + jump_rax + test + setz), "..........");
  EXPECT_EQ(Traps(imul + "\xc3" + setz), "....xxx");
}

TEST(Scan, TakesTimeInProportionToTheCode) {
  // Much padding, and then many ways to an `fnstsw`, each of which leads back over it.
  std::string branches = "\xdf\xe0\xc3";
  for (int depth = 0; depth < 16; ++depth) {
    const auto distance = std::bit_cast<std::array<char, 4>>(static_cast<std::uint32_t>(branches.size()));
    branches = "\x0f\x84" + std::string(distance.data(), distance.size()) + branches + branches;
  }
  EXPECT_TRUE(Traps(std::string(2 << 20, '\x90') + branches).ends_with("xx."));
}

TEST(Scan, CanBeStopped) {
  std::stop_source stop;
  stop.request_stop();
  Bytes code = {0x90, 0xc3};
  EXPECT_EQ(tine::PatchCode(Bytes(code), code, {.functions = {{0, 2}}}, stop.get_token()).error().kind,
            ErrorKind::kCancelled);
}

TEST(Scan, TheX87StatusIsReadNativelyOnlyAfterAComparison) {
  const std::string fxam = "\xd9\xe5", fld1 = "\xd9\xe8", fnstsw = "\xdf\xe0", jump_over_two = "\xe3\x02";
  EXPECT_EQ(Traps(fxam + "\x9b" + fnstsw), ".....");
  EXPECT_EQ(Traps(fnstsw), "xx");
  EXPECT_EQ(Traps(fxam + fld1 + fnstsw), "....xx");
  EXPECT_EQ(Traps(fxam + jump_over_two + fxam + fnstsw), "........");
  EXPECT_EQ(Traps(fld1 + jump_over_two + fxam + fnstsw), "......xx");
}

}  // namespace
}  // namespace tine
