#include "cluster/catalog/proofs.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <fstream>
#include <random>
#include <thread>

namespace tine {
namespace {

namespace fs = std::filesystem;

class ProofsTest : public testing::Test {
 protected:
  ~ProofsTest() override { fs::remove_all(folder_); }

  FileRef Save(std::size_t size) {
    Bytes bytes(size);
    std::ranges::generate(bytes, std::mt19937_64(size));
    const FileRef file = *WriteFile(*vault_, bytes);
    EXPECT_TRUE(vault_->SaveManifest({.id = RunId{size}, .input_log = file}));
    return file;
  }

  static Proofs::Freshness FromNow() { return {std::chrono::steady_clock::now(), /*is_recent=*/false}; }

  const fs::path folder_ = fs::path(testing::TempDir()) / fmt::format("proofs-test-{}", getpid());
  const std::unique_ptr<Vault> vault_ = Vault::Open(folder_).value();
  Proofs proofs_{*vault_};
};

TEST_F(ProofsTest, OneReadingServesAllWhoAskedBeforeItBeganAndNobodyElse) {
  const FileRef file = Save(4 << 20);
  const Proofs::Freshness early = FromNow();
  proofs_.Prepare(file, early);
  {
    std::vector<std::jthread> askers;
    for (int i = 0; i < 8; ++i) askers.emplace_back([&] { EXPECT_EQ(proofs_.Prove(file, early), true); });
  }
  EXPECT_EQ(proofs_.bytes_read(), file.size);
  EXPECT_EQ(proofs_.Prove(file, FromNow()), true);
  EXPECT_EQ(proofs_.bytes_read(), 2 * file.size);
}

TEST_F(ProofsTest, AReadingGrowsOld) {
  const FileRef file = Save(Proofs::kLeastRememberedBytes);
  while (proofs_.bytes_read() < 2 * file.size) ASSERT_EQ(proofs_.Prove(file, {}), true);
}

TEST_F(ProofsTest, NoReadingOutlivesAChangeToItsPacks) {
  for (const std::size_t size : {kChunkBytes, 4UL << 20}) {
    const FileRef file = Save(size);
    ASSERT_EQ(proofs_.Prove(file, {.is_recent = false}), true);
    for (const auto& pack : fs::directory_iterator(folder_ / "packs")) {
      // Some kernels' clocks for files tick only every few milliseconds.
      for (const auto before = pack.last_write_time(); fs::last_write_time(pack) == before;) {
        std::fstream(pack.path()).seekp(9) << "damage";
      }
    }
    EXPECT_EQ(proofs_.Prove(file, {.is_recent = false}), false);
  }
}

}  // namespace
}  // namespace tine
