#include "execute/program/program.h"

#include <gmock/gmock.h>

#include <random>
#include <span>
#include <utility>

#include "execute/program/testing/specimen.h"

namespace tine {
namespace {

using testing::HasSubstr;

// The specimen's first three are its constants, its code and its data.
Elf64_Phdr& LoadOf(Bytes& file, int index) {
  auto* header = reinterpret_cast<Elf64_Phdr*>(&file[sizeof(Elf64_Ehdr)]);
  while (header->p_type != PT_LOAD) ++header;
  return header[index];
}

std::uint64_t OffsetOf(const Bytes& file, std::string_view section) {
  return ElfFile::Parse(file).value().FindSection(section)->header.sh_offset;
}

std::span<Elf64_Sym> SymbolsOf(Bytes& file) {
  const Elf64_Shdr table = ElfFile::Parse(file).value().FindSection(".symtab")->header;
  return {reinterpret_cast<Elf64_Sym*>(&file[table.sh_offset]), table.sh_size / sizeof(Elf64_Sym)};
}

abi::Descriptor& DescriptorOf(Bytes& file) {
  return *reinterpret_cast<abi::Descriptor*>(&file[OffsetOf(file, abi::kDescriptorSection)]);
}

std::string Refusal(const Bytes& file, ErrorKind kind = ErrorKind::kBadInput) {
  const auto program = Program::Load(file);
  if (program) return "it loaded";
  EXPECT_EQ(program.error().kind, kind);
  return program.error().message;
}

TEST(Program, RefusesWhatIsNotATineProgram) {
  EXPECT_THAT(Refusal({}), HasSubstr("not a Tine program"));
  EXPECT_THAT(Refusal(ToBytes(AsBytes("#!/bin/sh\n"))), HasSubstr("build it with `tine c++`"));
  EXPECT_THAT(Refusal(SpecimenFile([](Bytes& file) { DescriptorOf(file).magic = 0; })), HasSubstr("runtime"));
}

TEST(Program, RefusesAFileThatIsCutOrExtended) {
  Bytes file = SpecimenFile();
  file.push_back(0);
  EXPECT_THAT(Refusal(file), HasSubstr("corrupted"));
  for (std::size_t size = file.size() - 2; size > SELFMAG; size -= 1 + size / 50) {
    file.resize(size);
    ASSERT_THAT(Refusal(file), HasSubstr("cut short"));
  }
}

TEST(Program, RefusesAFileWithAnyBitFlipped) {
  Bytes file = SpecimenFile();
  const std::uint64_t stamp = OffsetOf(file, ".tine.checksum");
  for (std::size_t i = 0; i < file.size(); ++i) {
    const bool steers_the_check = i < 512 || (i >= stamp && i < stamp + 64) || file.size() - i < 1500;
    if (!steers_the_check && i % 101 != 0) continue;
    file[i] ^= 1 << i % 8;
    const auto checked = Program::Check(file);
    ASSERT_TRUE(!checked && checked.error().kind == ErrorKind::kBadInput) << "byte " << i;
    file[i] ^= 1 << i % 8;
  }
}

TEST(Program, AStrippedFileLoadsAndIsStillChecked) {
  Bytes file = StrippedSpecimenFile();
  const abi::Address address = SpecimenAddress("Load");
  EXPECT_EQ(Program::Load(file).value()->DescribeCode(address), fmt::format("at {:#x}", address));
  file[OffsetOf(file, ".text")] ^= 1;
  EXPECT_THAT(Refusal(file), HasSubstr("corrupted"));
}

TEST(Program, RefusesForgedLayouts) {
  const auto refusal = [](void (*edit)(Bytes&)) { return Refusal(SpecimenFile(edit)); };
  EXPECT_THAT(refusal([](Bytes& file) { LoadOf(file, 1).p_flags |= PF_W; }), HasSubstr("writable code"));
  EXPECT_THAT(refusal([](Bytes& file) { LoadOf(file, 2).p_vaddr = abi::kMonitor.begin; }), HasSubstr("outside"));
  EXPECT_THAT(refusal([](Bytes& file) { LoadOf(file, 2).p_memsz = ~0ULL; }), HasSubstr("outside"));
  EXPECT_THAT(refusal([](Bytes& file) { LoadOf(file, 2).p_vaddr -= 4096; }), HasSubstr("share a block"));
  EXPECT_THAT(refusal([](Bytes& file) { LoadOf(file, 2).p_memsz = 1; }), HasSubstr("sizes disagree"));
  EXPECT_THAT(refusal([](Bytes& file) { DescriptorOf(file).on_syscall = abi::kMonitor.begin; }),
              HasSubstr("entry point"));
}

TEST(Program, OtherRulesAbortTheJob) {
  EXPECT_THAT(Refusal(SpecimenFile([](Bytes& file) { ++DescriptorOf(file).rules_version; }), ErrorKind::kAbort),
              HasSubstr("rules"));
}

// Symbols tell the scan which bytes are code, so a false one can leave it in doubt, and then it must refuse the
// program. That is about one round in 300.
TEST(Program, SurvivesForgedSymbolsAndDebugInformation) {
  static Bytes forged;
  for (int round = 0, refusals = 0; round < 300; ++round) {
    auto program = Program::Load(SpecimenFile([](Bytes& file) {
      static std::mt19937_64 random(1);
      const std::uint64_t begin = OffsetOf(file, ".debug_info");
      const std::uint64_t end = reinterpret_cast<Elf64_Ehdr*>(file.data())->e_shoff;
      const std::uint64_t names = OffsetOf(file, ".shstrtab");
      for (int i = 0; i < 50; ++i) {
        const std::uint64_t at = begin + random() % (end - begin);
        if (at < names || at >= names + 256) file[at] = random();
      }
      forged = file;
    }));
    if (!program) {
      ASSERT_LT(++refusals, 15);
      EXPECT_EQ(program.error().kind, ErrorKind::kBadInput);
      EXPECT_THAT(program.error().message, HasSubstr("may be data, or the instruction"));
      program = Program::Load(SpecimenFile([](Bytes& file) {
        Bytes sound = std::exchange(file, forged);
        const std::span<Elf64_Sym> truths = SymbolsOf(sound);
        for (std::size_t i = 0; Elf64_Sym & symbol : SymbolsOf(file)) {
          const Elf64_Sym& truth = truths[i++];
          symbol.st_info = truth.st_info;
          symbol.st_value = truth.st_value;
          symbol.st_size = truth.st_size;
        }
      }));
    }
    ASSERT_TRUE(program) << "round " << round << ": " << program.error().message;
    for (const char* function : {"Load", "_ZN6design5CountEi"}) {
      EXPECT_THAT(program.value()->DescribeCode(SpecimenAddress(function)), testing::MatchesRegex("[ -~]+"));
    }
  }
}

TEST(Program, RefusesSegmentsThatWouldMakeItLargerThanItsFile) {
  Bytes file = SpecimenFile();
  LoadOf(file, 2).p_offset = 0;
  LoadOf(file, 2).p_filesz = LoadOf(file, 2).p_memsz = file.size();
  EXPECT_THAT(Refusal(file), HasSubstr("segments overlap"));
}

TEST(Program, NamesVariablesByWhatTheyCover) {
  const auto describe = [](abi::Address address) -> std::string {
    const std::optional<Symbol> symbol = Specimen()->SymbolAt(address);
    return symbol ? fmt::format("{}+{} {}", symbol->name, symbol->offset, symbol->function_local_static) : "none";
  };
  EXPECT_EQ(describe(SpecimenAddress("_ZN6design5tableE") + 399), "design::table+399 false");
  EXPECT_EQ(describe(SpecimenAddress("_ZZN6design5CountEiE5count")), "design::Count(int)::count+0 true");
  EXPECT_EQ(describe(SpecimenAddress("_ZZN6design5CountEiE5count") + 4), "none");
  EXPECT_EQ(describe(0), "none");
}

}  // namespace
}  // namespace tine
