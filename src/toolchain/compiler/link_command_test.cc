#include "toolchain/compiler/link_command.h"

#include <gmock/gmock.h>

#include <algorithm>

namespace tine {
namespace {

LinkCommand CommandFor(const Arguments& given) { return MakeLinkCommand(Toolchain("/opt/tine"), {}, given); }

TEST(LinkCommand, OurArchivesComeBeforeThoseWhosePartsTheyReplace) {
  const Arguments arguments = CommandFor({"a.o", "-lm", "-lc"}).arguments;
  const auto position = [&](std::string_view name) { return std::ranges::find(arguments, name) - arguments.begin(); };
  EXPECT_LT(position("/opt/tine/lib/tine/libtine_support.a"), position("-lm"));
  EXPECT_LT(position("/opt/tine/lib/tine/libtine_guest.a"), position("-lc"));
}

TEST(LinkCommand, StampsOnlyAProgram) {
  EXPECT_EQ(CommandFor({"-o", "prog", "a.o"}).program, "prog");
  EXPECT_EQ(CommandFor({"-o", "/dev/null", "a.o"}).program, std::nullopt);
  EXPECT_EQ(CommandFor({"-o", "a.out", "--version"}).program, std::nullopt);
}

TEST(LinkCommand, ABundleSearchesTheHostsLibrariesAfterItsOwn) {
  const Toolchain bundle("/opt/tine", "/opt/tine/lib/tine/root");
  const std::string own = "-L" + bundle.root() + "/usr/lib/x86_64-linux-gnu";
  const Arguments arguments = MakeLinkCommand(bundle, {}, {"-L/usr/lib64/", "-L/usr/lib", "-Lmine", own}).arguments;
  const auto position = [&](std::string_view name) { return std::ranges::find(arguments, name) - arguments.begin(); };
  EXPECT_LT(position("-Lmine"), position(own));
  EXPECT_LT(position(own), position("-L/usr/lib"));
  EXPECT_LT(position(own), position("-L/usr/lib64"));
}

TEST(LinkCommand, APartialLinkGetsNoRuntime) {
  EXPECT_THAT(CommandFor({"-r", "a.o"}).arguments, testing::ElementsAre(Toolchain("/opt/tine").Lld(), "-r", "a.o"));
}

}  // namespace
}  // namespace tine
