// `tine image`.
#include "base/glob.h"
#include "base/quoted.h"
#include "tools/cli/command_line.h"
#include "tools/cli/console.h"
#include "tools/cli/user_file.h"
#include "tools/image/host_tree.h"
#include "tools/report/outcome_text.h"

namespace tine {
namespace {

namespace fs = std::filesystem;

struct Flags {
  fs::path output;
  std::vector<std::string> paths;
  bool system = false;
  std::vector<std::string> excluded;  // Globs.
};

// A glob with no slash is of names, and any other of paths.
HostTree::LeaveOut Excluding(std::vector<std::string> globs) {
  for (std::string& glob : globs) {
    while (glob.size() > 1 && glob.ends_with('/')) glob.pop_back();
    if (std::error_code ignored; glob.contains('/')) glob = fs::weakly_canonical(fs::absolute(glob, ignored), ignored);
  }
  return [globs](const fs::path& path) {
    return std::ranges::any_of(globs, [&](const std::string& glob) {
      return MatchesGlob(glob, (glob.contains('/') ? path : path.filename()).native());
    });
  };
}

Result<ExitCode> MakeImage(const Flags& flags) {
  if (flags.paths.empty() && !flags.system) {
    return Fail(ErrorKind::kBadInput, "the image would be empty; name files or folders, or give --system");
  }
  std::error_code ignored;
  const fs::path folder = fs::weakly_canonical(fs::absolute(flags.output, ignored), ignored).parent_path();
  // A folder that also holds the image guards that as well as it does the files.
  HostTree tree(Excluding(flags.excluded), {folder});
  if (flags.system) TRY(tree.AddSystem());
  for (const std::string& path : flags.paths) TRY(tree.Add(path));
  tree.ForgetTimeOf(folder);
  const ImageLayout layout = TRY(tree.LayOut());
  TRY(MakeUserFolder(flags.output.parent_path()));
  RemoveDraftsOf({&flags.output, 1});
  TRY(WriteUserFile(flags.output, [&](std::ostream& file) {
    return tree.Write(layout, [&](ByteView bytes) -> Result<> {
      if (file << AsText(bytes)) return {};
      return FailWithErrno("cannot write " + flags.output.native());
    });
  }));
  Console console;
  if (const std::optional<std::string> warning = tree.DescribeUnreadable()) console.Say("tine: warning: " + *warning);
  if (const std::optional<fs::path>& file = tree.private_file()) {
    console.Say(fmt::format("tine: warning: the image has {}, which only its owner may read", Quoted(file->native())));
  }
  console.Say(fmt::format("tine: {} has {}, and {:.1f} MiB", OneLine(flags.output.native()),
                          Counted(tree.file_count(), "file"), static_cast<double>(layout.image_bytes) / (1 << 20)));
  return ExitCode::kOk;
}

}  // namespace

void AddImageCommand(CommandLine& command_line) {
  const auto flags = std::make_shared<Flags>();
  CLI::App& command = command_line.Add(command_line.root(), "image", "Pack the tools that a list's commands need",
                                       [flags] { return MakeImage(*flags); });
  command.add_option("PATH", flags->paths, "A file or a folder, which keeps its absolute path")->type_name("");
  command.add_option("-o,--output", flags->output, "Write the image here")->type_name("FILE")->required();
  command.add_flag("--system", flags->system, "Add /usr without /usr/local, and what its programs need of /etc");
  command.add_option("--exclude", flags->excluded, "Leave out each path, or name, that matches; it may be given again")
      ->type_name("GLOB")
      ->allow_extra_args(false);
}

}  // namespace tine
