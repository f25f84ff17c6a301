#include "toolchain/compiler/link_command.h"

#include <algorithm>
#include <ranges>

namespace tine {
namespace {

bool MakesNoProgram(const std::string& argument) {
  return argument == "-r" || argument == "--relocatable" || argument == "--version" || argument == "--help";
}

std::string OutputOf(const Arguments& given) {
  std::string output = "a.out";
  for (std::size_t i = 0; i + 1 < given.size(); ++i) {
    if (given[i] == "-o") output = given[i + 1];
  }
  return output;
}

// program.ld knows the system's libraries by their real paths, and lld matches a path as it was spelt.
std::string WithRealPath(const std::string& argument, const std::string& root) {
  const std::string flag = argument.starts_with("-L") ? "-L" : "";
  if (flag.empty() && (argument.starts_with('-') || !argument.ends_with(".a"))) return argument;
  std::error_code error;
  const std::string path = std::filesystem::canonical(argument.substr(flag.size()), error);
  return !error && (path.starts_with("/usr/lib") || path.starts_with(root + "/usr/lib/")) ? flag + path : argument;
}

// They may hold the host's own libc.a, so a bundle looks there only for what it lacks, even if the user names them.
void PutHostsFoldersLast(Arguments& arguments) {
  for (const char* folder : {"-L/usr/lib/x86_64-linux-gnu", "-L/usr/lib64", "-L/usr/lib"}) {
    std::erase(arguments, folder);
    arguments.emplace_back(folder);
  }
}

}  // namespace

LinkCommand MakeLinkCommand(const Toolchain& toolchain, const Arguments& runtime_flags, const Arguments& given) {
  LinkCommand command{.arguments = {toolchain.Lld()}};
  const auto add = [&](const Arguments& more) { std::ranges::copy(more, std::back_inserter(command.arguments)); };
  if (std::ranges::any_of(given, MakesNoProgram)) {
    add(given);
    return command;
  }
  add({"--script", toolchain.SupportFile("program.ld"), "--gc-sections", "-z", "nostart-stop-gc", "-z", "norelro"});
  add(runtime_flags);
  // lld takes a symbol from the first archive that has it. Ours replace parts of libc and libm, so they come first.
  add({"--whole-archive", toolchain.SupportFile("libtine_guest.a"), "--no-whole-archive",
       toolchain.SupportFile("libtine_support.a")});
  for (const std::string& argument : given) command.arguments.push_back(WithRealPath(argument, toolchain.root()));
  if (!toolchain.root().empty()) PutHostsFoldersLast(command.arguments);
  add({"-lstdc++", "-lm"});  // Our runtime needs them, even in a program that is all C.
  // Configure scripts link to /dev/null to see whether they can.
  if (const std::string output = OutputOf(given); output != "/dev/null") command.program = output;
  return command;
}

}  // namespace tine
