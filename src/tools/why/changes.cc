#include "tools/why/changes.h"

#include <fmt/ranges.h>
#include <sys/stat.h>

#include <set>

#include "data/store/file_cursor.h"
#include "execute/command/image_index.h"

namespace tine {
namespace {

using Words = std::vector<std::string>;

constexpr std::uint64_t kMostComparedImageBytes = 64 << 20;

// A file or a link in an image.
struct PackedFile {
  FileRef image;
  abi::ImageEntry entry;  // Its `start` is from the start of the image.
};
using PackedFiles = std::map<std::string, PackedFile>;

// The test's own, or else one of its steps, which have the same images.
const CommandSetup& CommandOf(const TestSetup& setup) {
  static const CommandSetup kNone;
  return setup.command ? *setup.command : setup.before ? *setup.before : setup.after ? *setup.after : kNone;
}

struct Side {
  static Result<Side> Of(RunService& service, const Trial& trial) {
    const std::shared_ptr<const SavedJob> saved = TRY(SavedJob::Read(service, *trial.run));
    return Side{RerunJob::Of(saved, *trial.test), TRY(service.OpenBlobs(saved->manifest))};
  }

  Result<Bytes> Read(const FileRef& file, std::uint64_t offset, std::uint64_t size) const {
    FileCursor cursor(*blobs, file);
    Bytes bytes;
    while (bytes.size() < size) {
      const ByteView piece = TRY(cursor.ReadUpTo(offset + bytes.size(), size - bytes.size()));
      bytes.insert(bytes.end(), piece.begin(), piece.end());
    }
    return bytes;
  }

  // What is below the list's folder goes by its path from there, since each night may have a folder of its own.
  Result<> AddFilesOf(const FileRef& image, PackedFiles& files) const {
    const Bytes start = TRY(Read(image, 0, std::min<std::uint64_t>(image.size, sizeof(abi::ImageHeader))));
    const abi::ImageHeader header = TRY(ReadImageHeader(start, image.size));
    const Bytes index = TRY(Read(image, 0, abi::ImageIndexBytes(header)));
    TRY(CheckImageIndex(header, index));
    const std::uint64_t text = abi::ImageTextOffset(header);
    const std::string folder = rerun.list()->commands->folder + "/";
    Words paths(header.entry_count);  // Until its turn, each has its folder's.
    for (std::size_t i = 0; i < paths.size(); ++i) {
      abi::ImageEntry entry;
      std::memcpy(&entry, &index[sizeof header + i * sizeof entry], sizeof entry);
      const std::string path =
          std::move(paths[i]).append(AsText(index).substr(text + entry.name_offset, entry.name_bytes));
      if (S_ISLNK(entry.mode)) entry.start += text;
      if (!S_ISDIR(entry.mode)) files[path.starts_with(folder) ? path.substr(folder.size()) : path] = {image, entry};
      for (std::uint64_t k = 0; S_ISDIR(entry.mode) && k < entry.size; ++k) paths[entry.start + k] = path + "/";
    }
    return {};
  }

  // Of the images that the other does not have.
  Result<PackedFiles> FilesApartFrom(const Side& other) const {
    PackedFiles files;
    const std::vector<FileRef> others = CommandOf(other.rerun.setup()).images;
    for (const FileRef& image : CommandOf(rerun.setup()).images) {
      if (std::ranges::count(others, image) == 0) TRY(AddFilesOf(image, files));
    }
    return files;
  }

  RerunJob rerun;
  std::shared_ptr<BlobSource> blobs;
};

Result<bool> AreAlike(const Side& one, const PackedFile& first, const Side& other, const PackedFile& second) {
  constexpr std::uint64_t kBytesAtOnce = 1 << 20;
  const std::uint64_t size = first.entry.size;
  if (first.entry.mode != second.entry.mode || size != second.entry.size) return false;
  // In a large image, an equal size and time stand for equal contents, or this would read all of a team's tools.
  if (first.image.size > kMostComparedImageBytes && first.entry.time_ns == second.entry.time_ns) return true;
  for (std::uint64_t offset = 0; offset < size; offset += kBytesAtOnce) {
    const std::uint64_t count = std::min(kBytesAtOnce, size - offset);
    if (TRY(one.Read(first.image, first.entry.start + offset, count)) !=
        TRY(other.Read(second.image, second.entry.start + offset, count))) {
      return false;
    }
  }
  return true;
}

template <class Value>
Result<> AddUnlike(std::string_view noun, const std::map<std::string, Value>& first,
                   const std::map<std::string, Value>& second, const auto& are_alike, Words& changes) {
  std::set<std::string> names;
  for (const auto* each : {&first, &second}) {
    for (const auto& [name, value] : *each) names.insert(name);
  }
  for (const std::string& name : names) {
    const char* const how = !first.contains(name) ? ", which is new" : !second.contains(name) ? ", which is gone" : "";
    if (*how != '\0' || !TRY(Result<bool>(are_alike(first.at(name), second.at(name)))))
      changes.push_back(fmt::format("the {} {}{}", noun, name, how));
  }
  return {};
}

std::map<std::string, std::string> VariablesOf(const RerunJob& rerun) {
  auto variables = rerun.list() ? rerun.setup().environment : std::map<std::string, std::string>();
  variables.insert(rerun.job().environment.begin(), rerun.job().environment.end());
  return variables;
}

std::string ArgumentsOf(const RerunJob& rerun) {
  Words words = rerun.job().arguments;
  if (rerun.list()) words.insert(words.end(), rerun.setup().arguments.begin(), rerun.setup().arguments.end());
  return fmt::format("[{}]", fmt::join(words, " "));
}

std::map<std::string, Bytes> KeysOf(const RerunJob& rerun) {
  const TestSetup& setup = rerun.setup();
  const auto words_of = [](const std::optional<CommandSetup>& command) {
    return Encode(command ? command->words : Words());
  };
  const std::optional<SharedBoot>& boot = rerun.list()->boot;
  return {{"pass", Encode(setup.pass)},
          {"fail", Encode(setup.fail)},
          {"excuse", Encode(setup.excuse)},
          {"logs", Encode(setup.logs)},
          {"clock", Encode(setup.clock)},
          {"max_time", Encode(setup.max_time)},
          {"max_ticks", Encode(setup.max_ticks)},
          {"timeout", Encode(setup.timeout)},
          {"branch_at", boot ? Encode(boot->until_time) : Bytes()},
          {"command", words_of(setup.command)},
          {"before", words_of(setup.before)},
          {"after", words_of(setup.after)},
          {"cpus", Encode(CommandOf(setup).cpus)}};
}

}  // namespace

Result<Words> ListChanges(RunService& service, const Trial& one, const Trial& other) {
  const Side before = TRY(Side::Of(service, one)), after = TRY(Side::Of(service, other));
  const RerunJob &first = before.rerun, &second = after.rerun;
  Words changes;
  if (ArgumentsOf(first) != ArgumentsOf(second))
    changes.push_back(fmt::format("the arguments, from {} to {}", ArgumentsOf(first), ArgumentsOf(second)));
  TRY(AddUnlike("variable", VariablesOf(first), VariablesOf(second), std::equal_to(), changes));
  TRY(AddUnlike("file", first.Files(), second.Files(), std::equal_to(), changes));
  if (!first.list()) return changes;
  TRY(AddUnlike("expected file", first.setup().expect, second.setup().expect, std::equal_to(), changes));
  TRY(AddUnlike("key", KeysOf(first), KeysOf(second), std::equal_to(), changes));
  if (CommandOf(first.setup()).images.empty() || CommandOf(second.setup()).images.empty()) return changes;
  const auto are_alike = [&](const PackedFile& a, const PackedFile& b) { return AreAlike(before, a, after, b); };
  TRY(AddUnlike("file", TRY(before.FilesApartFrom(after)), TRY(after.FilesApartFrom(before)), are_alike, changes));
  const CommandPlace &was = *first.list()->commands, &is = *second.list()->commands;
  if (was.folder != is.folder)
    changes.push_back(fmt::format("the list's folder, from {} to {}", was.folder, is.folder));
  if (was.kernel != is.kernel) changes.emplace_back("Tine's kernel for commands");
  return changes;
}

}  // namespace tine
