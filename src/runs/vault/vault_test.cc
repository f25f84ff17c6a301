#include "runs/vault/vault.h"

#include <gtest/gtest.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <fstream>
#include <random>
#include <thread>

#include "data/store/memory_blobs.h"
#include "runs/vault/database.h"

namespace tine {
namespace {

using namespace std::chrono_literals;
namespace fs = std::filesystem;

Bytes RandomBytes(std::size_t size, std::uint64_t seed) {
  Bytes bytes(size);
  std::ranges::generate(bytes, std::mt19937_64(seed));
  return bytes;
}

Result<> SaveRun(Vault& vault, std::uint64_t run, ByteView program) {
  return vault.SaveManifest({.id = RunId{run}, .spec = {.job = {.program = TRY(WriteFile(vault, program))}}});
}

Result<Bytes> ReadProgram(Vault& vault, std::uint64_t run) {
  return FileReader(vault, TRY(vault.LoadManifest(RunId{run})).spec.job.program).ReadAll();
}

class VaultTest : public testing::Test {
 protected:
  ~VaultTest() override { fs::remove_all(folder_); }

  std::unique_ptr<Vault> Open() const { return Vault::Open(folder_).value(); }

  std::uint64_t PackedBytes() const {
    std::uint64_t bytes = 0;
    for (const auto& pack : fs::directory_iterator(folder_ / "packs")) {
      struct stat status{};
      stat(pack.path().c_str(), &status);
      bytes += status.st_blocks * 512;
    }
    return bytes;
  }

  const fs::path folder_ = fs::path(testing::TempDir()) / fmt::format("vault-test-{}", getpid());
};

TEST_F(VaultTest, KeepsASavedRunOfAnySize) {
  for (const std::size_t size : {0UL, 1UL, kChunkBytes, kChunkBytes + 1, 300 * kChunkBytes + 7}) {
    const Bytes program = RandomBytes(size, size);
    ASSERT_TRUE(SaveRun(*Open(), size, program));
    ASSERT_TRUE(Open()->Collect(0s));
    EXPECT_TRUE(ReadProgram(*Open(), size) == program) << size;
  }
  EXPECT_EQ(Open()->ListManifests()->size(), 5);
}

TEST_F(VaultTest, VouchesForHavingKeptAllOnlyFromItsMarkUntilItIsSalvaged) {
  EXPECT_FALSE(Open()->HasKeptAll().value());
  ASSERT_TRUE(Open()->MarkKeptAll());
  const std::unique_ptr<Vault> vault = Open();
  EXPECT_TRUE(vault->HasKeptAll().value());
  ASSERT_TRUE(vault->Recover({}));
  EXPECT_FALSE(vault->HasKeptAll().value());
}

TEST_F(VaultTest, OneOfAnotherVersionIsRefusedAndNotTakenForDamaged) {
  ASSERT_TRUE(SaveRun(*Open(), 1, RandomBytes(100, 1)));
  ASSERT_TRUE(Database::Open(folder_ / "index.db")->RunScript("PRAGMA user_version = 1"));
  EXPECT_FALSE(Vault::IsDamaged(folder_));
  EXPECT_TRUE(Vault::Open(folder_).error().message.contains("has format 1"));
}

TEST_F(VaultTest, OneOfALaterReleaseIsNeitherOpenedNorMigrated) {
  ASSERT_TRUE(SaveRun(*Open(), 1, RandomBytes(100, 1)));
  ASSERT_TRUE(Database::Open(folder_ / "index.db")->RunScript("PRAGMA user_version = 99"));
  const auto written = fs::last_write_time(folder_ / "index.db");
  std::string salvaged;
  EXPECT_TRUE(Vault::OpenWatched(folder_, salvaged).error().message.contains("use the later release"));
  EXPECT_FALSE(Vault::Migrate(folder_));
  EXPECT_EQ(salvaged, "");
  EXPECT_EQ(fs::last_write_time(folder_ / "index.db"), written);
}

TEST_F(VaultTest, IsDamagedIfATableAndItsIndexDisagree) {
  const Bytes program = RandomBytes(100, 1);
  ASSERT_TRUE(SaveRun(*Open(), 1, program));
  EXPECT_FALSE(Vault::IsDamaged(folder_));

  std::fstream file(folder_ / "index.db", std::ios::in | std::ios::out | std::ios::binary);
  const Bytes stored(std::istreambuf_iterator<char>(file), {});
  const auto first_mention = std::ranges::search(stored, Encode(HashBytes(program)));
  ASSERT_FALSE(first_mention.empty());
  file.seekp(first_mention.begin() - stored.begin()).put(static_cast<char>(first_mention.front() ^ 1)).flush();
  EXPECT_TRUE(Vault::IsDamaged(folder_));
}

TEST_F(VaultTest, StoresSharedChunksOnceAndFreesThemWithTheLastRun) {
  const auto vault = Open();
  const Bytes whole = RandomBytes(64 * kChunkBytes, 1);
  const Bytes half(whole.begin(), whole.begin() + 32 * kChunkBytes);
  ASSERT_TRUE(SaveRun(*vault, 1, whole) && SaveRun(*vault, 2, whole) && SaveRun(*vault, 3, half));
  EXPECT_LT(PackedBytes(), 65 * kChunkBytes);

  ASSERT_TRUE(vault->RemoveManifest(RunId{1}) && vault->Collect(0s));
  EXPECT_TRUE(ReadProgram(*vault, 2) == whole);
  ASSERT_TRUE(vault->RemoveManifest(RunId{2}) && vault->Collect(0s));
  EXPECT_TRUE(ReadProgram(*vault, 3) == half);
  EXPECT_LT(PackedBytes(), 33 * kChunkBytes);
  ASSERT_TRUE(vault->RemoveManifest(RunId{3}) && vault->Collect(0s));
  EXPECT_TRUE(fs::is_empty(folder_ / "packs"));
  EXPECT_EQ(vault->LoadManifest(RunId{3}).error().kind, ErrorKind::kNotFound);
}

TEST_F(VaultTest, SparesAnUploadDuringItsGraceAndNeverSavesARunWithoutItsBlobs) {
  const auto vault = Open();
  MemoryBlobs source;
  const Manifest manifest{.input_log = *WriteFile(source, RandomBytes(5 * kChunkBytes + 1, 2))};
  EXPECT_EQ(vault->HasFile(manifest.input_log), false);
  ASSERT_TRUE(vault->CopyFile(manifest.input_log, source) && vault->Collect(1h));
  EXPECT_EQ(vault->HasFile(manifest.input_log), true);

  ASSERT_TRUE(vault->Collect(0s));
  EXPECT_EQ(vault->SaveManifest(manifest).error().kind, ErrorKind::kNotFound);
  EXPECT_TRUE(vault->ListManifests()->empty());
}

TEST_F(VaultTest, FreesAllButWhatIsHeldWhoeverElseHasPutIt) {
  const auto vault = Open();
  const Bytes shared = RandomBytes(3 * kChunkBytes, 1);
  const Bytes own = RandomBytes(3 * kChunkBytes + 1, 2);
  ASSERT_TRUE(SaveRun(*vault, 1, shared));
  Hold hold(*vault);
  const FileRef shared_file = *WriteFile(hold, shared);
  const FileRef own_file = *WriteFile(hold, own);
  ASSERT_TRUE(SaveRun(*vault, 2, RandomBytes(20 * kChunkBytes, 3)));
  ASSERT_TRUE(vault->RemoveManifest(RunId{1}) && vault->RemoveManifest(RunId{2}) && vault->Collect(0s));
  EXPECT_LT(PackedBytes(), 7 * kChunkBytes);
  ASSERT_TRUE(vault->Recover({}) && vault->Collect(-48h, -48h) && vault->Collect(-48h, -48h));
  EXPECT_TRUE(FileReader(*vault, shared_file).ReadAll() == shared);
  EXPECT_TRUE(FileReader(*vault, own_file).ReadAll() == own);

  hold.Release();
  ASSERT_TRUE(vault->Collect(-48h, -48h));
  EXPECT_TRUE(fs::is_empty(folder_ / "packs"));
}

TEST_F(VaultTest, FreesARemovedRunWhileItSparesAnOlderUpload) {
  const auto vault = Open();
  const Bytes uploaded = RandomBytes(kChunkBytes, 1);
  ASSERT_TRUE(vault->Put(uploaded) && SaveRun(*vault, 1, RandomBytes(20 * kChunkBytes, 2)));
  ASSERT_TRUE(vault->RemoveManifest(RunId{1}) && vault->Collect(0s, 1h, /*asked_after_ms=*/0));
  EXPECT_GT(PackedBytes(), 20 * kChunkBytes);
  ASSERT_TRUE(vault->Collect(0s, 1h));
  EXPECT_LT(PackedBytes(), 2 * kChunkBytes);
  EXPECT_EQ(vault->Contains(HashBytes(uploaded)), true);
}

TEST_F(VaultTest, TakesStockOfManyFilesWithOneWrite) {
  const auto vault = Open();
  std::vector<FileRef> files;
  for (int seed = 0; seed < 20; ++seed) files.push_back(*WriteFile(*vault, RandomBytes(2 * kChunkBytes, seed)));
  MemoryBlobs elsewhere;
  const FileRef partial = *WriteFile(elsewhere, RandomBytes(2 * kChunkBytes, 20));
  ASSERT_TRUE(vault->Put(elsewhere.Get({partial.root})->bytes()));
  files.insert(files.begin() + 5, partial);

  EXPECT_EQ(vault->Lacking(files), std::vector{partial});
  EXPECT_EQ(std::distance(fs::directory_iterator(folder_ / "packs"), {}), 1);
}

TEST_F(VaultTest, ForgetsADamagedChunkAndTakesItAgain) {
  const auto vault = Open();
  const Bytes program = RandomBytes(3 * kChunkBytes, 3);
  ASSERT_TRUE(SaveRun(*vault, 1, program));
  std::fstream(fs::directory_iterator(folder_ / "packs")->path()).seekp(kChunkBytes + 9) << "damage";

  EXPECT_EQ(ReadProgram(*vault, 1).error().kind, ErrorKind::kNotFound);
  MemoryBlobs source;
  const FileRef file = *WriteFile(source, program);
  EXPECT_EQ(vault->HasFile(file), false);
  ASSERT_TRUE(vault->Collect(0s) && vault->CopyFile(file, source) && vault->Collect(0s));
  EXPECT_TRUE(ReadProgram(*vault, 1) == program);
}

TEST_F(VaultTest, AWriteThatFailsLosesNothingSaved) {
  const auto vault = Open();
  const Bytes saved = RandomBytes(2 * kChunkBytes + 5, 4);
  const Bytes large = RandomBytes(64 * kChunkBytes, 5);
  ASSERT_TRUE(SaveRun(*vault, 1, saved));

  std::signal(SIGXFSZ, SIG_IGN);
  rlimit usual{};
  getrlimit(RLIMIT_FSIZE, &usual);
  const rlimit tight{1 << 20, usual.rlim_max};
  setrlimit(RLIMIT_FSIZE, &tight);
  const Result<> refused = SaveRun(*vault, 2, large);
  setrlimit(RLIMIT_FSIZE, &usual);

  EXPECT_EQ(refused.error().kind, ErrorKind::kUnavailable);
  EXPECT_LT(PackedBytes(), 3 * kChunkBytes);
  EXPECT_TRUE(ReadProgram(*vault, 1) == saved);
  EXPECT_TRUE(SaveRun(*vault, 2, large));
}

// Each writer saves runs that share chunks with the others', tells the pipe of each, and collects with no grace at all.
[[noreturn]] void SaveRunsForever(Vault& vault, std::uint64_t first_run, int pipe) {
  for (std::uint64_t run = first_run;; ++run) {
    if (!SaveRun(vault, run, RandomBytes((run % 7) * kChunkBytes + run, run % 5))) continue;
    if (run % 2 == 0) {
      std::ignore = write(pipe, &run, sizeof run);
    } else if (vault.RemoveManifest(RunId{run})) {
      std::ignore = vault.Collect(0s);
    }
  }
}

TEST_F(VaultTest, SavedRunsSurviveProcessesThatRaceAndAreKilled) {
  std::array<int, 2> ends{};
  ASSERT_EQ(pipe(ends.data()), 0);
  std::vector<pid_t> writers;
  for (std::uint64_t i = 1; i <= 4; ++i) {
    if (writers.emplace_back(fork()) == 0) SaveRunsForever(*Open(), i * 10'000, ends[1]);
  }
  close(ends[1]);
  std::vector<std::uint64_t> saved;
  for (std::uint64_t run = 0; read(ends[0], &run, sizeof run) > 0;) {
    saved.push_back(run);
    if (saved.size() % 20 != 0 || writers.empty()) continue;
    kill(writers.back(), SIGKILL);
    waitpid(writers.back(), nullptr, 0);
    writers.pop_back();
  }
  close(ends[0]);

  const auto vault = Open();
  ASSERT_TRUE(vault->Collect(0s));
  EXPECT_GE(saved.size(), 80);
  for (const std::uint64_t run : saved) {
    EXPECT_TRUE(ReadProgram(*vault, run) == RandomBytes((run % 7) * kChunkBytes + run, run % 5)) << run;
  }
}

TEST_F(VaultTest, ThreadsShareOneVault) {
  const auto vault = Open();
  std::vector<std::jthread> threads;
  for (std::uint64_t run = 0; run < 6; ++run) {
    threads.emplace_back([&, run] {
      const Bytes program = RandomBytes(100 * kChunkBytes + run, run % 3);
      EXPECT_TRUE(SaveRun(*vault, run, program) && vault->Collect(1h));
      EXPECT_TRUE(ReadProgram(*vault, run) == program);
    });
  }
}

}  // namespace
}  // namespace tine
