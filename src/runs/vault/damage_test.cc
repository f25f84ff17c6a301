// What a vault does when its files are damaged, under it or while it is closed.
#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <fstream>
#include <random>

#include "base/testing/refused_calls.h"
#include "data/store/memory_blobs.h"
#include "runs/vault/database.h"
#include "runs/vault/vault_scrub.h"

namespace {

// The system calls below fail with EIO, this many times, on files whose paths have this in them.
struct Fault {
  std::string_view part_of_path;
  int times = 0;
  int spared = 0;  // So many calls succeed first.

  bool Strikes(int fd) {
    if (times == 0) return false;
    if (!std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", fd)).native().contains(part_of_path))
      return false;
    if (spared-- > 0) return false;
    --times;
    errno = EIO;
    return true;
  }
};
Fault sync_fault;
Fault read_fault;

// Bytes that the page cache has and the disk lacks: a read past the cache finds zeros there.
struct Hole {
  std::string path;
  off_t begin = 0;
  off_t end = 0;

  bool IsIn(int fd) const {
    return begin < end && std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", fd)) == path;
  }
};
Hole hole;
// Where O_DIRECT is refused, that is what marks the next read as one past the cache.
thread_local bool is_told_to_forget = false;

}  // namespace

// NOLINTBEGIN(readability-identifier-naming, readability-inconsistent-declaration-parameter-name)
extern "C" int fsync(int fd) { return sync_fault.Strikes(fd) ? -1 : static_cast<int>(syscall(SYS_fsync, fd)); }
extern "C" int fdatasync(int fd) { return fsync(fd); }
extern "C" ssize_t pread(int fd, void* bytes, size_t size, off_t offset) {
  const bool is_past_cache = std::exchange(is_told_to_forget, false) || (fcntl(fd, F_GETFL) & O_DIRECT) != 0;
  const ssize_t count = read_fault.Strikes(fd) ? -1 : syscall(SYS_pread64, fd, bytes, size, offset);
  if (!is_past_cache || !hole.IsIn(fd)) return count;
  for (off_t at = std::max(offset, hole.begin); at < std::min(offset + count, hole.end); ++at) {
    static_cast<char*>(bytes)[at - offset] = 0;
  }
  return count;
}
extern "C" ssize_t pread64(int fd, void* bytes, size_t size, off_t offset) { return pread(fd, bytes, size, offset); }
extern "C" int posix_fadvise(int /*fd*/, off_t /*offset*/, off_t /*size*/, int advice) noexcept {
  is_told_to_forget = advice == POSIX_FADV_DONTNEED;
  return 0;
}
extern "C" int ftruncate64(int fd, off_t size) noexcept {
  if (hole.IsIn(fd) && size <= hole.begin) hole = {};
  return static_cast<int>(syscall(SYS_ftruncate, fd, size));
}
// NOLINTEND(readability-identifier-naming, readability-inconsistent-declaration-parameter-name)

namespace tine {
namespace {

using namespace std::chrono_literals;
namespace fs = std::filesystem;

constexpr std::uint64_t kRuns = 6;

// Some lie in packs, some in the index and its overflow pages, and some in both.
Bytes ProgramOf(std::uint64_t run) {
  Bytes bytes((run % 3) * kChunkBytes + (run % 2 == 0 ? 100 : 9000));
  std::ranges::generate(bytes, std::mt19937_64(run));
  return bytes;
}

FileRef FileOf(std::uint64_t run) {
  MemoryBlobs nowhere;
  return *WriteFile(nowhere, ProgramOf(run));
}

Result<> SaveRun(Vault& vault, std::uint64_t run) {
  return vault.SaveManifest({.id = RunId{run}, .spec = {.job = {.program = TRY(WriteFile(vault, ProgramOf(run)))}}});
}

bool Gives(Vault& vault, std::uint64_t run) {
  const Result<Manifest> manifest = vault.LoadManifest(RunId{run});
  return manifest && FileReader(vault, manifest->spec.job.program).ReadAll() == ProgramOf(run);
}

Result<> ScrubAll(Vault& vault) {
  VaultScrub scrub(vault);
  while (!TRY(scrub.Advance()).ended_pass) {
  }
  return {};
}

// By another process: closing the index in this one would let go of SQLite's locks.
void Flip(const fs::path& path, std::uint64_t offset, std::uint8_t mask = 1) {
  const pid_t child = fork();
  if (child == 0) {
    std::fstream file(path, std::ios::in | std::ios::out | std::ios::binary);
    const int byte = file.seekg(static_cast<std::streamoff>(offset)).get();
    _exit(!file.seekp(static_cast<std::streamoff>(offset)).put(static_cast<char>(byte ^ mask)).flush());
  }
  int status = 0;
  ASSERT_TRUE(waitpid(child, &status, 0) == child && status == 0);
}

// Likewise, with the file's contents.
void Edit(const fs::path& path, const std::function<void(std::string&)>& change) {
  const pid_t child = fork();
  if (child == 0) {
    std::string contents = (std::ostringstream() << std::ifstream(path).rdbuf()).str();
    change(contents);
    _exit(!(std::ofstream(path) << contents).flush());
  }
  int status = 0;
  ASSERT_TRUE(waitpid(child, &status, 0) == child && status == 0);
}

constexpr std::size_t kPage = 4096;

void SwapPages(std::string& file, std::size_t first, std::size_t second) {
  std::swap_ranges(&file[first * kPage], &file[(first + 1) * kPage], &file[second * kPage]);
}

class VaultDamage : public testing::Test {
 protected:
  ~VaultDamage() override {
    sync_fault = read_fault = {};
    hole = {};
    fs::remove_all(top_);
  }

  std::unique_ptr<Vault> Open() { return Vault::OpenWatched(folder_, salvaged_).value(); }

  // Half of its runs are in the index's own file, and half still in its log.
  std::unique_ptr<Vault> OpenFilled() {
    fs::remove_all(top_);
    std::unique_ptr<Vault> vault = Open();
    for (std::uint64_t run = 1; run <= kRuns; ++run) {
      EXPECT_TRUE(SaveRun(*vault, run));
      if (run == kRuns / 2) vault.reset(), vault = Open();
    }
    return vault;
  }

  static void ExpectAllKept(Vault& vault) {
    ASSERT_TRUE(vault.Collect(0s));
    for (std::uint64_t run = 1; run <= kRuns; ++run) EXPECT_TRUE(Gives(vault, run)) << "run " << run;
  }

  // As a process that is killed leaves it.
  void FillAndCrash() { OpenFilled()->MarkFailed("so that it writes no more"); }

  std::unique_ptr<Vault> OpenAs(bool is_node) {
    if (is_node) return Open();
    if (Result<std::unique_ptr<Vault>> vault = Vault::Open(folder_)) return *std::move(vault);
    EXPECT_TRUE(Vault::SalvageIfDamaged(folder_));
    return Vault::Open(folder_).value();
  }

  fs::path AnyPack() const { return fs::directory_iterator(folder_ / "packs")->path(); }

  // Calls `check` with offsets all over a file of this size: every byte of its header, and then a sample, or as many as
  // TINE_FLIPS says.
  static void ForOffsets(std::uint64_t size, std::uint64_t header_bytes,
                         const std::function<void(std::uint64_t, std::uint8_t)>& check) {
    const char* wanted = std::getenv("TINE_FLIPS");
    const std::uint64_t stride = std::max<std::uint64_t>(size / (wanted != nullptr ? std::atoi(wanted) : 60), 1) | 1;
    for (std::uint64_t offset = 0; offset < size && !HasFailure(); offset += offset < header_bytes ? 1 : stride) {
      SCOPED_TRACE(fmt::format("byte {}", offset));
      check(offset, offset % 3 == 0 ? 0xff : 1 << offset % 8);
    }
  }

  // In memory, since the sweeps sync thousands of times.
  const fs::path top_ = fmt::format("/dev/shm/vault-damage-test-{}", getpid());
  const fs::path folder_ = top_ / "vault";
  std::string salvaged_;
};

// Whether or not the byte matters, collecting at once loses nothing; and if it does, the vault says so.
TEST_F(VaultDamage, OneWrongByteInAnOpenIndexLosesNothing) {
  for (const auto& [name, header_bytes] : {std::pair("index.db", 100), {"index.db-wal", 56}}) {
    SCOPED_TRACE(name);
    std::unique_ptr<Vault> vault = OpenFilled();
    ForOffsets(fs::file_size(folder_ / name), header_bytes, [&](std::uint64_t offset, std::uint8_t mask) {
      vault.reset(), vault = OpenFilled();
      Flip(folder_ / name, offset, mask);
      std::ignore = vault->Check();
      std::ignore = vault->Collect(0s);
      const bool saved = SaveRun(*vault, kRuns + 1).has_value();
      if (!ScrubAll(*vault)) ASSERT_TRUE(vault->Recover({}));
      EXPECT_TRUE(ScrubAll(*vault));
      // What a restart after a crash would find.
      vault->MarkFailed("so that it writes no more");
      vault.reset(), vault = Open();
      ExpectAllKept(*vault);
      EXPECT_TRUE(!saved || Gives(*vault, kRuns + 1));
    });
  }
}

TEST_F(VaultDamage, PagesThatChangePlacesOrAreCutOffFailAnOpenVault) {
  std::unique_ptr<Vault> vault = OpenFilled();
  const std::size_t pages = fs::file_size(folder_ / "index.db") / kPage;
  for (std::size_t page = 1; page < pages; ++page) {
    for (const bool is_cut : {false, true}) {
      vault.reset(), vault = OpenFilled();
      Edit(folder_ / "index.db",
           [&](std::string& file) { is_cut ? file.resize(page * kPage) : SwapPages(file, page - 1, page); });
      // A page that the log also has may be put right by a checkpoint.
      if (ScrubAll(*vault)) {
        ASSERT_TRUE(vault->Check());
        ExpectAllKept(*vault);
      }
      ASSERT_FALSE(HasFailure()) << "page " << page << ", cut: " << is_cut;
    }
  }
}

TEST_F(VaultDamage, AnOlderVersionOfAnyPageFailsAnOpenVault) {
  const auto contents = [&] { return (std::ostringstream() << std::ifstream(folder_ / "index.db").rdbuf()).str(); };
  int tried = 0;
  for (std::size_t offset = 0;; offset += kPage) {
    OpenFilled();
    const std::string older = contents();
    if (offset == older.size()) break;
    ASSERT_TRUE(SaveRun(*Open(), kRuns + 1));
    if (contents().substr(offset, kPage) == older.substr(offset, kPage)) continue;
    const std::unique_ptr<Vault> vault = Open();
    Edit(folder_ / "index.db", [&](std::string& file) { file.replace(offset, kPage, older, offset, kPage); });
    EXPECT_FALSE(ScrubAll(*vault)) << offset;
    EXPECT_FALSE(vault->state()) << offset;
    ++tried;
  }
  EXPECT_GT(tried, 5);
}

// Each page passes its own checksum. SQLite's one check of the whole is the model for ours, which goes table by table.
TEST_F(VaultDamage, AnOlderVersionOfAPageInAClosedIndexIsFoundWheneverSqliteWouldFindIt) {
  const fs::path index = folder_ / "index.db";
  const auto contents = [&] { return (std::ostringstream() << std::ifstream(index).rdbuf()).str(); };
  OpenFilled();
  const std::string older = contents();
  ASSERT_TRUE(SaveRun(*Open(), kRuns + 1));
  const std::string newer = contents();
  int found = 0;
  for (std::size_t offset = 0; offset < older.size(); offset += kPage) {
    Edit(index, [&](std::string& file) { (file = newer).replace(offset, kPage, older, offset, kPage); });
    Result<Database> model = Database::Open(index);
    const bool is_sound =
        model && model->Any("SELECT 1 FROM pragma_integrity_check WHERE integrity_check = 'ok'").value_or(false);
    if (model) model->Abandon();
    EXPECT_EQ(Vault::IsDamaged(folder_), !is_sound) << offset;
    found += static_cast<int>(!is_sound);
  }
  EXPECT_GT(found, 5);
}

// The last pages of two long rows, so that the index's structure stays sound.
TEST_F(VaultDamage, RowsThatChangedPagesWhileItWasClosedAreFoundByTheScrub) {
  OpenFilled();
  Edit(folder_ / "index.db", [](std::string& file) {
    const auto last_page = [&](std::uint64_t run) {
      return file.find(AsText(std::span<const std::uint8_t>(ProgramOf(run)).last(32))) / kPage;
    };
    SwapPages(file, last_page(1), last_page(3));
  });
  const std::unique_ptr<Vault> vault = Open();
  ASSERT_TRUE(ScrubAll(*vault));
  EXPECT_EQ(vault->ListDamagedRuns()->size(), 2);
}

// As TINE_HOME is opened.
TEST_F(VaultDamage, OneWrongByteInAClosedIndexIsCorrected) {
  OpenFilled();
  ForOffsets(fs::file_size(folder_ / "index.db"), 100, [&](std::uint64_t offset, std::uint8_t mask) {
    OpenFilled();
    Flip(folder_ / "index.db", offset, mask);
    EXPECT_TRUE(Vault::IsDamaged(folder_));
    ExpectAllKept(*Vault::Open(folder_).value());
    ExpectAllKept(*Open());
  });
}

TEST_F(VaultDamage, OneWrongByteInAPackFailsTheProofAndIsFoundByTheScrub) {
  ForOffsets(2 * kChunkBytes, 0, [&](std::uint64_t offset, std::uint8_t mask) {
    fs::remove_all(top_);
    const std::unique_ptr<Vault> vault = Open();
    ASSERT_TRUE(SaveRun(*vault, 2));
    const auto earlier = vault->ReadBack(FileOf(2)).value();
    ASSERT_TRUE(earlier && vault->IsUntouched(*earlier));
    Flip(AnyPack(), offset, mask);
    if (offset % 2 == 0) EXPECT_EQ(vault->ReadBack(FileOf(2)), nullptr);
    ASSERT_TRUE(ScrubAll(*vault));
    EXPECT_FALSE(vault->IsUntouched(*earlier));
    EXPECT_EQ(vault->damaged_blobs(), 1);
    EXPECT_EQ(vault->ListDamagedRuns(), std::vector{RunId{2}});
  });
}

TEST_F(VaultDamage, AFullDiskDoesNotHideAWrongByte) {
  for (const bool in_pack : {true, false}) {
    const std::unique_ptr<Vault> vault = OpenFilled();
    Flip(in_pack ? AnyPack() : folder_ / "index.db", 5000);
    WithCallsRefused({SYS_pwrite64}, ENOSPC, [&] { EXPECT_FALSE(ScrubAll(*vault)); }).join();
    EXPECT_FALSE(vault->state()) << "in a pack: " << in_pack;
  }
}

TEST_F(VaultDamage, APackThatIsGoneOrCutShortIsFoundWithoutReading) {
  for (const bool is_gone : {false, true}) {
    fs::remove_all(top_);
    const std::unique_ptr<Vault> vault = Open();
    ASSERT_TRUE(SaveRun(*vault, 2));
    const auto earlier = vault->ReadBack(FileOf(2)).value();
    is_gone ? void(fs::remove(AnyPack())) : fs::resize_file(AnyPack(), 2 * kChunkBytes - 1);
    EXPECT_FALSE(vault->IsUntouched(*earlier));
    EXPECT_EQ(vault->CheckPackSizes(0, 10), 0);
    EXPECT_EQ(vault->damaged_blobs(), is_gone ? 2 : 1);
    EXPECT_EQ(vault->ListDamagedRuns(), std::vector{RunId{2}});
  }
}

TEST_F(VaultDamage, NothingIsSavedToAFileThatHasBeenDeletedOrReplaced) {
  for (const char* name : {"index.db", "index.db-wal", "packs"}) {
    SCOPED_TRACE(name);
    for (const bool is_replaced : {false, true}) {
      const std::unique_ptr<Vault> vault = OpenFilled();
      fs::rename(folder_ / name, top_ / "moved");
      if (is_replaced) fs::copy(top_ / "moved", folder_ / name);
      EXPECT_FALSE(SaveRun(*vault, 12));
      EXPECT_FALSE(vault->state());
      EXPECT_EQ(vault->Get({HashBytes({})}).error().kind, ErrorKind::kUnavailable);
      if (!is_replaced && name == std::string_view("packs")) fs::rename(top_ / "moved", folder_ / name);
      ASSERT_TRUE(vault->Recover({}));
      ExpectAllKept(*vault);
    }
  }
}

// A process that had it mapped would die of SIGBUS.
TEST_F(VaultDamage, NothingThatHappensToTheSharedMemoryFileMatters) {
  const std::unique_ptr<Vault> vault = OpenFilled();
  fs::resize_file(folder_ / "index.db-shm", 0);
  EXPECT_TRUE(SaveRun(*vault, kRuns + 1));
  fs::remove(folder_ / "index.db-shm");
  EXPECT_TRUE(SaveRun(*vault, kRuns + 2));
  EXPECT_TRUE(ScrubAll(*vault) && vault->Check());
  ExpectAllKept(*vault);
  EXPECT_TRUE(Gives(*vault, kRuns + 1) && Gives(*vault, kRuns + 2));
}

TEST_F(VaultDamage, ChunksOutliveTheWholeIndex) {
  for (const bool is_deleted : {false, true}) {
    OpenFilled();
    is_deleted ? void(fs::remove(folder_ / "index.db"))
               : void(std::ofstream(folder_ / "index.db") << std::string(9000, 'x'));
    const std::unique_ptr<Vault> vault = Open();
    ASSERT_TRUE(vault->Collect(0s));
    EXPECT_TRUE(vault->Get({HashBytes(std::span<const std::uint8_t>(ProgramOf(2)).first(kChunkBytes))})) << salvaged_;
    EXPECT_TRUE(SaveRun(*vault, 2));
  }
}

TEST_F(VaultDamage, ARuinedPageLosesOnlyTheRowsInIt) {
  constexpr std::uint64_t kManyRuns = 300;
  {
    const std::unique_ptr<Vault> vault = Open();
    for (std::uint64_t i = 1; i <= kManyRuns; ++i) ASSERT_TRUE(SaveRun(*vault, 6 * i));
  }
  const Bytes stored = ToBytes(AsBytes((std::ostringstream() << std::ifstream(folder_ / "index.db").rdbuf()).str()));
  const auto middle = std::ranges::search(stored, ProgramOf(3 * kManyRuns)).begin() - stored.begin();
  for (int i = 0; i < 8; ++i) Flip(folder_ / "index.db", middle + i);

  const std::unique_ptr<Vault> vault = Open();
  EXPECT_EQ(vault->ListManifests()->size(), kManyRuns);
  std::size_t lost = 0;
  for (std::uint64_t i = 1; i <= kManyRuns; ++i) lost += !Gives(*vault, 6 * i);
  EXPECT_TRUE(lost > 0 && lost <= 4096 / 100) << lost;
  EXPECT_EQ(vault->ListDamagedRuns()->size(), lost);
}

TEST_F(VaultDamage, AFailedSyncIsNeverRetriedIntoASuccess) {
  for (const char* path : {"-wal", "packs/", "packs"}) {
    SCOPED_TRACE(path);
    const std::unique_ptr<Vault> vault = OpenFilled();
    sync_fault = {path, 1};
    EXPECT_FALSE(SaveRun(*vault, 7));
    EXPECT_FALSE(SaveRun(*vault, 7));
    EXPECT_FALSE(vault->RemoveManifest(RunId{1}));
    EXPECT_TRUE(Gives(*vault, 1));
    ASSERT_TRUE(vault->Recover({}));
    EXPECT_TRUE(SaveRun(*vault, 7));
    ExpectAllKept(*vault);
  }
}

TEST_F(VaultDamage, ADiskThatCannotBeReadForAWhileLosesNothing) {
  const std::unique_ptr<Vault> vault = OpenFilled();
  read_fault = {"packs/", INT_MAX};
  EXPECT_FALSE(ScrubAll(*vault));
  EXPECT_FALSE(vault->Collect(0s));
  EXPECT_FALSE(vault->Recover({}));
  read_fault = {};
  EXPECT_TRUE(Gives(*vault, 2));
  ASSERT_TRUE(vault->Recover({}));
  ExpectAllKept(*vault);
}

TEST_F(VaultDamage, NoOneFailedReadKeepsANodeFromOpeningItsVault) {
  for (int spared = 0; !HasFailure(); ++spared) {
    SCOPED_TRACE(spared);
    OpenFilled();
    read_fault = {"/index.db", 1, spared};
    const Result<std::unique_ptr<Vault>> vault = Vault::OpenWatched(folder_, salvaged_);
    if (std::exchange(read_fault, {}).times != 0) break;
    ASSERT_TRUE(vault) << vault.error().message;
    if (!ScrubAll(**vault)) ASSERT_TRUE((*vault)->Recover({}));
    ExpectAllKept(**vault);
  }
}

TEST_F(VaultDamage, ABadSectorCostsOnlyItsChunks) {
  const std::unique_ptr<Vault> vault = OpenFilled();
  const std::string pack = AnyPack();
  read_fault = {pack, INT_MAX};
  EXPECT_FALSE(ScrubAll(*vault));
  ASSERT_TRUE(vault->Recover({}));
  EXPECT_TRUE(ScrubAll(*vault));
  EXPECT_EQ(vault->ListDamagedRuns()->size(), 1);
}

TEST_F(VaultDamage, NothingIsSavedBeyondAHoleThatAnEarlierProcessLeftInTheLog) {
  for (const bool is_node : {true, false}) {
    FillAndCrash();
    hole = {folder_ / "index.db-wal", 2 * kPage, 3 * kPage};
    std::unique_ptr<Vault> vault = OpenAs(is_node);
    ASSERT_TRUE(SaveRun(*vault, kRuns + 1));
    // The power is cut.
    vault->MarkFailed("so that it writes no more");
    vault.reset();
    Edit(folder_ / "index.db-wal", [](std::string& log) { std::fill(&log[hole.begin], &log[hole.end], 0); });
    hole = {};
    EXPECT_FALSE(Vault::IsDamaged(folder_)) << is_node;
    vault = OpenAs(is_node);
    ExpectAllKept(*vault);
    EXPECT_TRUE(Gives(*vault, kRuns + 1)) << is_node;
  }
}

// Or it would report a proposal that its last life had not synced, and that a power cut then takes away.
TEST_F(VaultDamage, ANodeSyncsTheLogThatItFindsBeforeItSpeaksForIt) {
  FillAndCrash();
  sync_fault = {"-wal", 1};
  EXPECT_FALSE(Open()->ListManifests());
}

TEST_F(VaultDamage, OneWrongByteInTheLogOfAClosedIndexLosesNothing) {
  constexpr std::uint64_t kFrame = 24 + kPage;
  FillAndCrash();
  const std::uint64_t size = fs::file_size(folder_ / "index.db-wal");
  // The log's header and the first frame's; one in the middle; and the last.
  for (const auto& [begin, end] :
       {std::pair(0UL, 60UL), {32 + 9 * kFrame, 60 + 9 * kFrame}, {size - kFrame, size - kPage}}) {
    for (std::uint64_t offset = begin; offset < end && !HasFailure(); ++offset) {
      for (const bool is_node : {true, false}) {
        SCOPED_TRACE(fmt::format("byte {}, on a node: {}", offset, is_node));
        FillAndCrash();
        Flip(folder_ / "index.db-wal", offset, end != size && is_node ? 0x80 : 1);
        const std::unique_ptr<Vault> vault = OpenAs(is_node);
        EXPECT_TRUE(SaveRun(*vault, kRuns + 1));
        ExpectAllKept(*vault);
      }
    }
  }
}

TEST_F(VaultDamage, RunsAfterARuinedStretchOfTheLogAreSalvaged) {
  for (const std::size_t offset : {0UL, kPage, 5 * kPage}) {
    for (const bool is_node : {true, false}) {
      FillAndCrash();
      Edit(folder_ / "index.db-wal", [&](std::string& log) { std::fill_n(&log[offset], 512, 0); });
      EXPECT_TRUE(Vault::IsDamaged(folder_));
      const std::unique_ptr<Vault> vault = OpenAs(is_node);
      for (const std::uint64_t run : {1UL, kRuns / 2, kRuns}) EXPECT_TRUE(Gives(*vault, run)) << offset << " " << run;
    }
  }
}

TEST_F(VaultDamage, ALogThatIsTornAtItsEndIsNotDamaged) {
  FillAndCrash();
  Edit(folder_ / "index.db-wal", [](std::string& log) { std::fill(log.end() - 3 * kPage, log.end(), 0); });
  EXPECT_FALSE(Vault::IsDamaged(folder_));
}

TEST_F(VaultDamage, ARuinedFirstPageLosesNothing) {
  for (const std::size_t offset : {0, 16, 3000}) {
    OpenFilled();
    Edit(folder_ / "index.db", [&](std::string& file) { std::fill_n(&file[offset], 3, 0x20); });
    ExpectAllKept(*Open());
  }
}

TEST_F(VaultDamage, WhatCannotBeReadDuringASalvageIsKeptAndTakenBack) {
  for (const bool is_pack : {true, false}) {
    SCOPED_TRACE(is_pack);
    OpenFilled();
    const std::unique_ptr<Vault> vault = Open();
    const std::string path = is_pack ? AnyPack().native() : "/index.db";
    read_fault = {path, INT_MAX};
    std::ignore = vault->Check();
    EXPECT_FALSE(ScrubAll(*vault));
    std::ignore = vault->Recover({});
    if (is_pack) ASSERT_TRUE(vault->Collect(0s));
    read_fault = {};
    if (!ScrubAll(*vault)) ASSERT_TRUE(vault->Recover({}));
    ExpectAllKept(*vault);
    EXPECT_TRUE(ScrubAll(*vault));
    EXPECT_TRUE(vault->ListDamagedRuns()->empty());
  }
}

// As when it is moved and moved back, or is restored from a backup.
TEST_F(VaultDamage, APackThatIsPutRightIsTakenBack) {
  const std::function<void(const fs::path&)> harms[] = {
      [](const fs::path& pack) { fs::remove(pack); }, [](const fs::path& pack) { fs::resize_file(pack, 100); },
      [](const fs::path& pack) { Edit(pack, [](std::string& file) { std::ranges::fill(file, 'x'); }); }};
  for (const auto& harm : harms) {
    for (const int salvages : {0, 1, 2}) {
      for (const bool is_node : {true, false}) {
        SCOPED_TRACE(fmt::format("harm {}, salvages {}, on a node: {}", &harm - harms, salvages, is_node));
        OpenFilled();
        fs::copy(folder_ / "packs", top_ / "backup");
        for (const auto& pack : fs::directory_iterator(top_ / "backup"))
          harm(folder_ / "packs" / pack.path().filename());
        std::unique_ptr<Vault> vault = OpenAs(is_node);
        if (salvages == 1) ASSERT_TRUE(vault->Recover({}));
        for (std::uint64_t run = 1; run <= kRuns; ++run) std::ignore = vault->ReadBack(FileOf(run));
        if (salvages == 2) ASSERT_TRUE(vault->Recover({}));
        ASSERT_EQ(vault->ListDamagedRuns()->size(), 4);
        ASSERT_TRUE(vault->Collect(0s));

        fs::copy(top_ / "backup", folder_ / "packs",
                 fs::copy_options::overwrite_existing | fs::copy_options::recursive);
        ExpectAllKept(*vault);
        EXPECT_TRUE(vault->ListDamagedRuns()->empty());
        if (is_node) EXPECT_TRUE(ScrubAll(*vault));
      }
    }
  }
}

TEST_F(VaultDamage, ADamagedPackGoesOnceNoRunLacksAnything) {
  const std::unique_ptr<Vault> vault = Open();
  ASSERT_TRUE(SaveRun(*vault, 1));
  const fs::path pack = AnyPack();
  Flip(pack, 7);
  ASSERT_TRUE(ScrubAll(*vault) && vault->Collect(0s));
  EXPECT_TRUE(fs::exists(pack));
  ASSERT_TRUE(SaveRun(*vault, 1) && vault->Collect(0s));
  EXPECT_FALSE(fs::exists(pack));
}

class UnreadIndex : public VaultDamage {
 protected:
  // Its salvage has read none of the index, which stays unreadable until ReadAgain.
  std::unique_ptr<Vault> OpenUnread(const std::function<void()>& beforehand = [] {}) {
    OpenFilled();
    beforehand();
    std::unique_ptr<Vault> vault = Open();
    read_fault = {"/index.db", INT_MAX};
    std::ignore = vault->Check();
    std::ignore = vault->Recover({});
    read_fault = {};
    vault.reset();
    return Vault::Open(folder_).value();
  }

  void ReadAgain(std::unique_ptr<Vault>& vault) {
    ASSERT_TRUE(vault->has_unread());
    vault.reset(), vault = Open();
    ASSERT_FALSE(vault->has_unread());
  }
};

TEST_F(UnreadIndex, ARunThatComesAndGoesTakesNoChunkOfItsRuns) {
  std::unique_ptr<Vault> vault = OpenUnread();
  ASSERT_FALSE(vault->LoadManifest(RunId{2}));
  ASSERT_TRUE(vault->SaveManifest({.id = RunId{77}, .spec = {.job = {.program = *WriteFile(*vault, ProgramOf(2))}}}));
  ASSERT_TRUE(vault->RemoveManifest(RunId{77}) && vault->Collect(0s));
  ReadAgain(vault);
  ExpectAllKept(*vault);
}

TEST_F(UnreadIndex, APackThatWasMissingAtTheSalvageIsKept) {
  fs::path pack;
  std::unique_ptr<Vault> vault = OpenUnread([&] { fs::rename(pack = AnyPack(), top_ / "elsewhere"); });
  fs::rename(top_ / "elsewhere", pack);
  ASSERT_TRUE(vault->Collect(0s));
  ReadAgain(vault);
  ExpectAllKept(*vault);
}

TEST_F(UnreadIndex, ARunThatWasRemovedDoesNotComeBack) {
  std::unique_ptr<Vault> vault = OpenUnread();
  for (const std::uint64_t run : {1, 2}) ASSERT_TRUE(SaveRun(*vault, run) && vault->RemoveManifest(RunId{run}));
  ASSERT_TRUE(SaveRun(*vault, 2));
  ReadAgain(vault);
  EXPECT_FALSE(vault->LoadManifest(RunId{1}));
  EXPECT_TRUE(Gives(*vault, 2) && Gives(*vault, 3));
}

// A log that has lost its end looks just as a crash leaves one. So whatever is left of it, and whatever follows.
TEST_F(VaultDamage, ASaveInAHomeOutlastsAnyDamageToTheEndOfTheLog) {
  constexpr std::size_t kSector = 512;
  for (std::size_t back = 0; back < 12 * kPage; back += kSector) {
    for (const bool is_cut : {false, true}) {
      OpenFilled();
      {
        const std::unique_ptr<Vault> vault = Vault::Open(folder_).value();
        ASSERT_TRUE(SaveRun(*vault, 12));
        if (back % kPage != 0) ASSERT_TRUE(vault->HasFile(WriteFile(*vault, ProgramOf(13)).value()));
        vault->MarkFailed("so that it writes no more");
      }
      Edit(folder_ / "index.db-wal", [&](std::string& log) {
        const std::size_t at = log.size() - std::min(log.size(), back + kSector);
        is_cut ? log.resize(at) : void(log.replace(at, kSector, kSector, 'x'));
      });
      EXPECT_TRUE(Gives(*OpenAs(/*is_node=*/false), 12)) << back << ", cut: " << is_cut;
    }
  }
}

TEST_F(VaultDamage, APackThatWasAwayWhileItsRowsWereRuinedIsKept) {
  ASSERT_TRUE(SaveRun(*Open(), 2));
  const fs::path pack = AnyPack();
  fs::rename(pack, top_ / "elsewhere");
  // The page after the schema and the map of pages is the root of `blobs`.
  Edit(folder_ / "index.db", [](std::string& file) { std::fill_n(&file[2 * kPage], kPage, 'x'); });
  const std::unique_ptr<Vault> vault = Open();
  ASSERT_TRUE(vault->LoadManifest(RunId{2})) << salvaged_;
  fs::rename(top_ / "elsewhere", pack);
  ASSERT_TRUE(vault->Collect(0s) && vault->Collect(0s));
  EXPECT_TRUE(fs::exists(pack));
}

// A full index of a large file lies in a pack. Without it, nobody can tell which chunks are the file's.
TEST_F(VaultDamage, ChunksAreKeptWhileThePackThatListsThemIsAway) {
  const Bytes chunk(kChunkBytes, 7);
  std::unique_ptr<Vault> vault = Open();
  ASSERT_TRUE(vault->HasFile(WriteFile(*vault, chunk).value()));
  const fs::path first_pack = AnyPack();
  FileWriter writer(*vault);
  for (int i = 0; i < 2048; ++i) ASSERT_TRUE(writer.Append(chunk));
  const FileRef file = std::move(writer).Finish().value();
  ASSERT_TRUE(vault->SaveManifest({.id = RunId{1}, .spec = {.job = {.program = file}}}));
  fs::directory_iterator packs(folder_ / "packs");
  const fs::path pack = *packs != first_pack ? *packs : *++packs;

  fs::rename(pack, top_ / "elsewhere");
  ASSERT_TRUE(vault->Recover({}));
  ASSERT_TRUE(vault->Collect(-48h, -48h));
  fs::rename(top_ / "elsewhere", pack);
  ASSERT_TRUE(vault->Collect(0s));
  EXPECT_TRUE(vault->HasFile(file).value());
}

TEST_F(VaultDamage, ASmallBlobIsProvedFromTheDiskItself) {
  for (const auto& [name, run] : {std::pair("index.db", 3), {"index.db-wal", 9}}) {
    const std::unique_ptr<Vault> vault = OpenFilled();
    ASSERT_TRUE(SaveRun(*vault, 9) && vault->ReadBack(FileOf(run)).value());
    hole = {folder_ / name, 2 * kPage, INT_MAX};
    std::ignore = vault->Check();
    EXPECT_EQ(vault->ReadBack(FileOf(run)).value_or(nullptr), nullptr) << name;
    hole = {};
    ASSERT_TRUE(vault->Recover({}));
    ExpectAllKept(*vault);
  }
}

TEST_F(VaultDamage, ALostIndexIsNeverReplacedByAnEmptyOne) {
  for (const char* name : {"index.salvaged", "elsewhere"}) {
    OpenFilled();
    fs::rename(folder_ / "index.db", folder_ / name);
    EXPECT_FALSE(Vault::Open(folder_));
    EXPECT_FALSE(fs::exists(folder_ / "index.db"));
  }
}

TEST_F(VaultDamage, AScrubGoesOnWhereItWas) {
  std::unique_ptr<Vault> vault = OpenFilled();
  // A new scrub saves its place after its first step, so this would never end if each began at the start.
  std::uint64_t bytes = 0;
  for (int steps = 0;; ++steps) {
    ASSERT_LT(steps, 100);
    const VaultScrub::Step step = VaultScrub(*vault).Advance().value();
    bytes += step.bytes;
    if (step.ended_pass) break;
  }
  EXPECT_GE(bytes, 6 * kChunkBytes + fs::file_size(folder_ / "index.db"));
}

}  // namespace
}  // namespace tine
