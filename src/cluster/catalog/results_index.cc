#include "cluster/catalog/results_index.h"

#include <set>

#include "base/format_versions.h"
#include "base/memory/account.h"

namespace tine {
namespace {

constexpr std::size_t kFilesPerPage = 1024;
constexpr std::uint64_t kMostBytesBeforeHead = 64;

// Consecutive files of the record. Their names and contents stay in the record's own encoding.
struct Page {
  std::string first_name;
  std::uint64_t files_bytes = 0;
  std::uint64_t pack_numbers_bytes = 0;
  TINE_FIELDS(first_name, files_bytes, pack_numbers_bytes)
};

struct Head {
  Bytes outline;
  std::uint64_t files_bytes_from_end = 0;  // Where the first page's files begin.
  std::vector<Page> pages;
  TINE_FIELDS(outline, files_bytes_from_end, pages)
};

// A head, and where the pages' pack numbers follow it.
struct Index {
  Head head;
  std::uint64_t pack_numbers_offset = 0;
  std::uint64_t offset = 0;  // Of the head's size.
};

// Encodes as the SavedResults would if the index were its first added field. Loading one passes over that.
struct IndexedResults {
  const SavedResults* results = nullptr;
  Bytes index;
  auto Fields() const { return results->Fields(); }
  TINE_ADDED_FIELDS(index)
};
static_assert(std::tuple_size_v<decltype(SavedResults().AddedFields())> == 0, "the index has the first number");

std::unexpected<Error> Malformed() { return Fail(ErrorKind::kBadInput, "malformed index of a run's record"); }

SavedResults OutlineOf(const SavedResults& results) {
  const RunRecord& record = results.record;
  SavedResults outline{.input_log = results.input_log};
  // Field by field, since to copy all the files would take longer than to encode them.
  const auto copy_unless_bulky = [&](auto& to, const auto& from) {
    const void* const field = &from;
    if (field != &record.files && field != &record.pack_numbers && field != &record.makers) to = from;
  };
  const auto to = std::tuple_cat(outline.record.Fields(), outline.record.AddedFields());
  const auto from = std::tuple_cat(record.Fields(), record.AddedFields());
  [&]<std::size_t... I>(std::index_sequence<I...>) {
    (copy_unless_bulky(std::get<I>(to), std::get<I>(from)), ...);
  }(std::make_index_sequence<std::tuple_size_v<decltype(from)>>());

  std::set<FileRef> seen;
  for (std::size_t place = 0; const auto& [name, file] : record.files) {
    if (record.PackNumberAt(place++) == 0 && file.size > 0 && seen.insert(file).second)
      outline.record.files[name] = file;
  }
  if (!record.packs.empty()) outline.record.pack_numbers.resize(outline.record.files.size());
  return outline;
}

Bytes EncodeIndex(const SavedResults& results) {
  const RunRecord& record = results.record;
  Head head{Encode(OutlineOf(results)),
            EncodeFixed(record.output_hash, record.steps_hash, record.stats, results.input_log).size()};
  Bytes all_pack_numbers;
  auto file = record.files.begin();
  for (std::size_t first = 0; first < record.files.size(); first += kFilesPerPage) {
    Page& page = head.pages.emplace_back(file->first);
    Encoder files;
    Encoder pack_numbers;
    for (std::size_t place = first; place < std::min(first + kFilesPerPage, record.files.size()); ++place) {
      files.Put(*file++);
      pack_numbers.Put(record.PackNumberAt(place));
    }
    page.files_bytes = files.size_bytes();
    page.pack_numbers_bytes = pack_numbers.size_bytes();
    head.files_bytes_from_end += page.files_bytes;
    Append(all_pack_numbers, std::move(pack_numbers).Take());
  }
  Bytes index = Encode(Encode(head));
  Append(index, all_pack_numbers);
  return index;
}

Result<Bytes> ReadRange(BlobSource& source, const FileRef& file, std::uint64_t offset, std::uint64_t size) {
  if (offset > file.size || size > std::min(file.size - offset, kMostBytesReadAtOnce)) return Malformed();
  TRY(MakeRoom(size));
  return FileReader(source, file).ReadRange(offset, size);
}

// It is the first added field of the outermost struct, and so comes before all else. See docs/formats/encoding.md.
Result<std::optional<Index>> FindIndex(BlobSource& source, const FileRef& file) {
  if (file.size <= kChunkBytes) return std::nullopt;
  const Bytes start = TRY(ReadRange(source, file, 0, kMostBytesBeforeHead));
  Decoder decoder(start);
  const auto next_is = [&]<class T>(const T& expected) {
    T found{};
    return decoder.Get(found) && found == expected;
  };
  std::uint64_t size = 0;
  const bool has_added_fields = next_is(kCatalogFormat) && next_is(kAddedFieldsMark) && decoder.Get(size) &&
                                next_is(/*structs_before=*/0U) && decoder.Get(size);
  if (!has_added_fields || !next_is(/*field_number=*/0U)) return std::nullopt;
  // Those of the field, of the bytes in it, and of the head.
  if (!decoder.Get(size) || !decoder.Get(size)) return Malformed();
  const std::uint64_t index_offset = start.size() - decoder.rest().size();
  if (!decoder.Get(size)) return Malformed();
  const std::uint64_t offset = start.size() - decoder.rest().size();
  const Bytes head = TRY(ReadRange(source, file, offset, size));
  return Index{TRY(Decode<Head>(head, "index of a run's record", 16 * head.size())), offset + size, index_offset};
}

Result<SavedResults> DecodeOutline(const Head& head) {
  return Decode<SavedResults>(head.outline, "index of a run's record", 4 * head.outline.size() + (32 << 20));
}

}  // namespace

Bytes EncodeResults(const SavedResults& results) {
  const bool is_large = results.record.files.size() > kFilesPerPage;
  return Encode(kCatalogFormat, IndexedResults{&results, is_large ? EncodeIndex(results) : Bytes()});
}

Result<SavedResults> LoadResultsOutline(BlobSource& source, const FileRef& file) {
  const std::optional<Index> index = TRY(FindIndex(source, file));
  return index ? DecodeOutline(index->head) : SavedResults::Load(source, file);
}

Result<SavedResults> LoadResultsUnder(BlobSource& source, const FileRef& file, std::string_view prefix) {
  const std::optional<Index> index = prefix.empty() ? std::nullopt : TRY(FindIndex(source, file));
  if (!index) return SavedResults::Load(source, file);
  const std::vector<Page>& pages = index->head.pages;
  Page before;
  Page wanted;
  for (std::size_t i = 0; i < pages.size() && pages[i].first_name.substr(0, prefix.size()) <= prefix; ++i) {
    Page& sum = i + 1 < pages.size() && pages[i + 1].first_name <= prefix ? before : wanted;
    sum.files_bytes += pages[i].files_bytes;
    sum.pack_numbers_bytes += pages[i].pack_numbers_bytes;
  }
  const Bytes files_bytes = TRY(
      ReadRange(source, file, file.size - index->head.files_bytes_from_end + before.files_bytes, wanted.files_bytes));
  const Bytes numbers_bytes =
      TRY(ReadRange(source, file, index->pack_numbers_offset + before.pack_numbers_bytes, wanted.pack_numbers_bytes));

  SavedResults results = TRY(DecodeOutline(index->head));
  RunRecord& record = results.record;
  record.files.clear();
  record.pack_numbers.clear();
  for (Decoder files(files_bytes), numbers(numbers_bytes); !files.done();) {
    std::pair<std::string, FileRef> named;
    std::uint32_t pack_number = 0;
    if (!files.Get(named) || !numbers.Get(pack_number)) return Malformed();
    if (!named.first.starts_with(prefix)) continue;
    record.files.insert(record.files.end(), std::move(named));
    if (!record.packs.empty()) record.pack_numbers.push_back(pack_number);
  }
  if (!record.Valid()) return Malformed();
  return results;
}

Result<SavedResults> LoadAndCheckResults(BlobSource& source, const FileRef& file) {
  const std::optional<Index> index = TRY(FindIndex(source, file));
  SavedResults results = TRY(SavedResults::Load(source, file));
  if (!index) return results;
  const Bytes expected = EncodeIndex(results);
  if (TRY(ReadRange(source, file, index->offset, expected.size())) != expected) return Malformed();
  return results;
}

}  // namespace tine
