#include "toolchain/compiler/clang_command.h"

#include <gmock/gmock.h>

#include <fstream>

#include "toolchain/compiler/response_files.h"

namespace tine {
namespace {

using ::testing::Contains;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::Not;

Result<ClangCommand> CommandFor(const Arguments& given) { return MakeClangCommand(Toolchain("/opt/tine"), given); }
Arguments ArgumentsFor(const Arguments& given) { return CommandFor(given).value().arguments; }

// Clang obeys the last option of a kind.
std::string Last(std::string_view prefix, const Arguments& given) {
  std::string last;
  for (const std::string& argument : ArgumentsFor(given)) {
    if (argument.starts_with(prefix)) last = argument;
  }
  return last;
}

TEST(ClangCommand, TheUserOverridesDefaults) {
  EXPECT_EQ(Last("-std=", {"a.cc"}), "-std=gnu++20");
  EXPECT_EQ(Last("-std=", {"-std=c++23", "a.cc"}), "-std=c++23");
  EXPECT_EQ(Last("-g", {"a.cc"}), "-g");
  EXPECT_EQ(Last("-g", {"-g0", "a.cc"}), "-g0");
}

TEST(ClangCommand, LeavesTheSystemsHeadersInTheirOrder) {
  EXPECT_THAT(ArgumentsFor({"a.cc"}), Contains("/opt/tine/include"));
  EXPECT_THAT(MakeClangCommand(Toolchain("/usr"), {"a.cc"}).value().arguments, Not(Contains("/usr/include")));
}

TEST(ClangCommand, GivesCNoCppStandard) {
  EXPECT_EQ(Last("-std=", {"-x", "c", "a.c"}), "");
  EXPECT_EQ(Last("-std=", {"-xc", "a.c"}), "");
  EXPECT_EQ(Last("-std=", {"-x", "c++", "-"}), "-std=gnu++20");
}

TEST(ClangCommand, TheLastMarksOptionCounts) {
  EXPECT_EQ(Last("-tine-marks", {}), "-tine-marks=true");
  EXPECT_EQ(Last("-tine-marks", {"-fno-tine-marks"}), "-tine-marks=false");
  EXPECT_EQ(Last("-tine-marks", {"-fno-tine-marks", "-ftine-marks"}), "-tine-marks=true");
  EXPECT_THAT(ArgumentsFor({"-fno-tine-marks"}), Not(Contains("-fno-tine-marks")));
}

TEST(ClangCommand, TargetsNothingBeyondWhatEveryNodeHas) {
  EXPECT_EQ(Last("-march", {"-march=native"}), "-march=x86-64-v3");
  EXPECT_EQ(Last("-march", {"-march=x86-64-v4"}), "-march=x86-64-v3");
  EXPECT_EQ(Last("-march", {"-march=x86-64"}), "-march=x86-64");
  EXPECT_THAT(CommandFor({"-mavx512f"})->warnings, ElementsAre(HasSubstr("-mavx512f")));
}

TEST(ClangCommand, NoOptionBypassesThePassOrBringsEstimates) {
  EXPECT_EQ(Last("-flto", {"-flto=thin"}), "");
  EXPECT_EQ(Last("-mrecip", {"-ffast-math", "-mrecip=all"}), "-mrecip=none");
  EXPECT_EQ(Last("--ld-path", {"--ld-path=/usr/bin/ld"}), "--ld-path=/opt/tine/lib/tine/tine-ld");
}

TEST(ClangCommand, LeavesAnOptionsValueAlone) {
  EXPECT_THAT(ArgumentsFor({"-o", "-shared"}), Contains("-shared"));
  EXPECT_THAT(CommandFor({"a.cc", "-o"}).error().message, HasSubstr("-o needs a value"));
}

TEST(ClangCommand, RefusesWhatCannotBeAProgram) {
  EXPECT_THAT(CommandFor({"-shared"}).error().message, HasSubstr("static library"));
  EXPECT_FALSE(CommandFor({"-fsanitize=address,undefined"}));
  EXPECT_FALSE(CommandFor({"-fsanitize=undefined,address"}));
  EXPECT_FALSE(CommandFor({"-fsanitize=undefined,address"}));
}

TEST(ClangCommand, RefusesWhatWouldMakeAllTasksConflict) {
  EXPECT_FALSE(CommandFor({"-fsanitize=safe-stack"}));
  EXPECT_FALSE(CommandFor({"-pg"}));
  EXPECT_FALSE(CommandFor({"--coverage"}));
  EXPECT_FALSE(CommandFor({"-coverage"}));
  EXPECT_FALSE(CommandFor({"-fprofile-arcs"}));
}

TEST(ResponseFiles, GiveBackTheArgumentsThatWereWritten) {
  const Arguments command = WithResponseFile({"clang", "a b.cc", R"(-DX="\n'")", "two\nlines"}).value();
  const char* given[] = {command.at(0).c_str(), command.at(1).c_str()};
  EXPECT_THAT(ExpandResponseFiles(given).value(), ElementsAre("clang", "a b.cc", R"(-DX="\n'")", "two\nlines"));
}

TEST(ResponseFiles, AreReplacedByTheirArguments) {
  const std::string path = testing::TempDir() + "tine_response_" + std::to_string(getpid());
  std::ofstream(path) << "-fno-tine-marks 'a b.cc'\n";
  const std::string reference = "@" + path;
  const char* given[] = {"-c", reference.c_str(), "-O2"};
  EXPECT_THAT(ExpandResponseFiles(given).value(), ElementsAre("-c", "-fno-tine-marks", "a b.cc", "-O2"));
  std::filesystem::remove(path);
}

}  // namespace
}  // namespace tine
