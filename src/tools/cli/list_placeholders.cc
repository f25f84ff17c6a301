#include "tools/cli/list_placeholders.h"

#include "base/quoted.h"
#include "execute/task/placeholders.h"

namespace tine {
namespace {

using NamedPath = ListFile::NamedPath;
using Section = ListFile::Section;

bool Has(const NamedPath& file, std::string_view placeholder) {
  return HasPlaceholder(file.name, placeholder) || HasPlaceholder(file.path.native(), placeholder);
}

NamedPath With(NamedPath file, std::string_view placeholder, std::string_view value) {
  file.name = FillIn(file.name, placeholder, value);
  file.path = FillIn(file.path.native(), placeholder, value);
  return file;
}

bool IsOneWordToShell(std::string_view name) {
  return std::ranges::all_of(name, [](unsigned char byte) {
    return byte >= 0x80 || std::isalnum(byte) != 0 || std::string_view("_-+.,:@%").contains(static_cast<char>(byte));
  });
}

void AddTop(const Section& top, Section& test) {
  TestSetup& setup = test.setup;
  setup.own_argument_count = setup.arguments.size();
  setup.arguments.insert(setup.arguments.begin(), top.setup.arguments.begin(), top.setup.arguments.end());
  setup.environment.insert(top.setup.environment.begin(), top.setup.environment.end());
  std::vector<NamedPath> files;
  std::ranges::copy_if(top.files, std::back_inserter(files), [&](const NamedPath& file) {
    return VariesByTest(file) && std::ranges::count(test.files, file.name, &NamedPath::name) == 0;
  });
  test.files.insert(test.files.begin(), files.begin(), files.end());
}

}  // namespace

bool VariesByTest(const NamedPath& file) { return Has(file, kNamePlaceholder) || Has(file, kSeedPlaceholder); }

Result<Section> WithTopAndName(const ListFile& file, const Section& test) {
  Section filled = test;
  AddTop(file.TopOf(test), filled);
  const auto fill = [&](std::string& text) { text = FillIn(std::move(text), kNamePlaceholder, test.name); };
  const auto fill_paths = [&](std::vector<NamedPath>& paths) {
    for (NamedPath& path : paths) path = With(std::move(path), kNamePlaceholder, test.name);
  };
  for (CommandSetup* command : {&filled.command, &filled.before, &filled.after}) {
    if (command->is_script && HasPlaceholder(command->words.front(), kNamePlaceholder) &&
        !IsOneWordToShell(test.name)) {
      return file.Complain(test.line, fmt::format("the shell would not take the name {} as one word, for {{name}}; "
                                                  "rename the test, or pass it as in env = {{ TEST = \"{{name}}\" }}",
                                                  Quoted(test.name)));
    }
    std::ranges::for_each(command->words, fill);
  }
  std::ranges::for_each(filled.setup.arguments, fill);
  std::ranges::for_each(filled.setup.logs, fill);
  for (auto& [name, value] : filled.setup.environment) fill(value);
  if (filled.command.outputs) std::ranges::for_each(*filled.command.outputs, fill);
  fill_paths(filled.files);
  if (filled.expect && std::ranges::any_of(*filled.expect, VariesByTest)) {
    auto expect = std::make_shared<std::vector<NamedPath>>(*filled.expect);
    fill_paths(*expect);
    filled.expect = std::move(expect);
  }
  return filled;
}

bool HasSeededPaths(const Section& test) {
  const auto is_seeded = [](const NamedPath& file) { return Has(file, kSeedPlaceholder); };
  return std::ranges::any_of(test.files, is_seeded) || (test.expect && std::ranges::any_of(*test.expect, is_seeded));
}

NamedPath WithSeed(NamedPath file, std::uint32_t seed) {
  return With(std::move(file), kSeedPlaceholder, std::to_string(seed));
}

}  // namespace tine
