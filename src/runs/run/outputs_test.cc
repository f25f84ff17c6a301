#include "runs/run/outputs.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

#include "data/store/chunk_finder.h"
#include "data/store/memory_blobs.h"
#include "runs/run/record_builder.h"

namespace tine {
namespace {

class CountedBlobs : public MemoryBlobs {
 public:
  Result<Hash> Put(ByteView bytes) override {
    put_bytes += bytes.size();
    return MemoryBlobs::Put(bytes);
  }
  Result<Blob> Get(const Ref& ref) override {
    Blob blob = TRY(MemoryBlobs::Get(ref));
    read_bytes += blob.bytes().size();
    return blob;
  }

  std::uint64_t put_bytes = 0;
  std::uint64_t read_bytes = 0;
};

std::string Noise(std::size_t size, unsigned seed) {
  std::mt19937 random(seed);
  std::string text(size, '\0');
  for (char& byte : text) byte = static_cast<char>(random());
  return text;
}

class OutputsTest : public testing::Test {
 protected:
  FileRef Make(const std::string& name, const std::string& text) {
    texts_[name] = text;
    return (files_[name] = {TaskId::Root(), WriteFile(cache_, AsBytes(text)).value()}).contents;
  }
  void MakeLogs(unsigned count, std::size_t size) {
    for (unsigned i = 0; i < count; ++i) Make(fmt::format("test{}/sim.log", i), Noise(size, i));
  }
  Pack PackOf(const FileRef& file, PackGroup group) {
    PackWriter writer(*saved_);
    EXPECT_TRUE(writer.AddFile(cache_, file, {}));
    EXPECT_TRUE(writer.Put(Encode(group)));
    Pack pack = std::move(writer).Finish().value();
    pack.group = group;
    return pack;
  }
  RunRecord Save(PackedFiles packed = {}) {
    RunRecord record;
    EXPECT_TRUE(SaveOutputs(files_, std::move(packed), cache_, *saved_, record));
    return Decode<RunRecord>(Encode(record), "record").value();
  }
  void ExpectAllReadBack(const RunRecord& record) {
    UnpackedBlobs blobs(record, saved_);
    ASSERT_EQ(InReadingOrder(record).size(), texts_.size());
    for (const RunRecord::NamedFile* file : InReadingOrder(record)) {
      EXPECT_TRUE(AsText(FileReader(blobs, file->second).ReadAll().value()) == texts_.at(file->first)) << file->first;
    }
    EXPECT_TRUE(CheckPackedFiles(record, *saved_));
  }

  CountedBlobs cache_;
  std::shared_ptr<CountedBlobs> saved_ = std::make_shared<CountedBlobs>();
  std::map<std::string, OutputFile> files_;
  std::map<std::string, std::string> texts_;
};

TEST_F(OutputsTest, ManyFilesAreStoredAsAFewPacks) {
  MakeLogs(2500, 8000);
  Make("empty", "");
  Make("twin", texts_.at("test7/sim.log"));
  Make("wave.vcd", Noise(Pack::kFullBytes + 5, 1 << 20));
  const RunRecord record = Save();
  EXPECT_EQ(record.packs.size(), 3);
  EXPECT_EQ(std::ranges::count_if(record.Files(), [](const FileRef& file) { return file.size > 0; }), 3);
  ExpectAllReadBack(record);
}

TEST_F(OutputsTest, AFewFilesAreStoredAsTheyAre) {
  MakeLogs(3, 100);
  const RunRecord record = Save();
  EXPECT_THAT(record.packs, testing::IsEmpty());
  ExpectAllReadBack(record);
}

TEST_F(OutputsTest, OneFileIsReadWithoutTheRest) {
  MakeLogs(2500, 8000);
  const RunRecord record = Save();
  UnpackedBlobs blobs(record, saved_);
  EXPECT_EQ(AsText(FileReader(blobs, record.files.at("test99/sim.log")).ReadAll().value()), Noise(8000, 99));
  EXPECT_LT(saved_->read_bytes, 1 << 20);
}

TEST_F(OutputsTest, LogsAreCompressedAndWhatRepeatsIsStoredOnce) {
  for (int i = 0; i < 100; ++i) Make(std::to_string(i), std::string(8000, 'x') + std::to_string(i));
  const std::string chunk = Noise(kChunkBytes, 1);
  Make("repeats", chunk + chunk + chunk + chunk + chunk + chunk + chunk + chunk);
  ExpectAllReadBack(Save());
  EXPECT_LT(saved_->put_bytes, 2 * kChunkBytes);
}

TEST_F(OutputsTest, WhatIsPackedAlreadyIsNotReadAndOnlyNeededPacksAreNamed) {
  const FileRef log = Make("log", Noise(200'000, 1));
  const FileRef unjoined = WriteFile(cache_, AsBytes("of a child that was never joined")).value();
  PackedFiles packed;
  packed.Add(PackOf(unjoined, PackGroup::kFirstPassed), {&unjoined, 1});
  packed.Add(PackOf(log, PackGroup::kFirstPassed), {&log, 1});
  cache_.read_bytes = 0;
  const RunRecord record = Save(packed);
  EXPECT_EQ(cache_.read_bytes, 0);
  EXPECT_THAT(record.packs, testing::ElementsAre(packed.packs[1]));
  ExpectAllReadBack(record);
}

TEST_F(OutputsTest, AFileThatAFailedTaskAlsoMadeIsNotAmongThoseThatMayGo) {
  const FileRef log = Make("log", "the same");
  PackedFiles packed;
  for (const PackGroup group : {PackGroup::kFirstPassed, PackGroup::kFirstOther, PackGroup::kFirstPassed}) {
    packed.Add(PackOf(log, group), {&log, 1});
  }
  EXPECT_THAT(Save(packed).packs, testing::ElementsAre(packed.packs[1]));
}

TEST_F(OutputsTest, NorIsOneWhoseFailedTasksOwnPackHasYetToBeSaved) {
  const FileRef log = Make("passed/log", "the same");
  PackedFiles packed;
  packed.Add(PackOf(log, PackGroup::kFirstPassed), {&log, 1});
  TaskResult root;
  root.files = {{"passed/log", {TaskId::Root().Child(0), log}}, {"failed/log", {TaskId::Root().Child(1), log}}};
  root.transcript.steps = {{.task = TaskId::Root().Child(0)}, {.task = TaskId::Root().Child(1), .failure = "exit 1"}};
  const RunRecord record = RecordBuilder::ForAnswer(root, cache_, *saved_, {}, packed).value();
  EXPECT_THAT(record.Files(/*files_expired=*/true), testing::Contains(log));
}

TEST_F(OutputsTest, AFileWhoseContentsAreAnothersIndexDoesNotHideIt) {
  const FileRef large = Make("large", Noise(3 * kChunkBytes, 1));
  const FileRef index = Make("index", std::string(AsText(cache_.Get({large.root})->bytes())));
  ASSERT_EQ(index.root, large.root);
  PackedFiles packed;
  packed.Add(PackOf(index, PackGroup::kFirstPassed), {&index, 1});
  packed.Add(PackOf(large, PackGroup::kFirstPassed), {&large, 1});
  ExpectAllReadBack(Save(packed));
}

TEST_F(OutputsTest, FilesThatRepeatThoseOfOtherPacksAreReadInAnyOrder) {
  constexpr unsigned kBanks = 6;
  std::mt19937 random(1);
  for (unsigned i = 0; i < kBanks; ++i) Make(fmt::format("bank{}", i), Noise(kChunkBytes, i));
  for (unsigned i = 0; i < 6; ++i) {
    std::string text;
    for (int chunk = 0; chunk < 8; ++chunk) text += Noise(kChunkBytes, chunk % 4 < 3 ? random() % kBanks : random());
    Make(fmt::format("memory{}", i), text);
  }
  PackedFiles packed;
  for (const auto& [name, file] : files_) {
    packed.Add(PackOf(file.contents, PackGroup::kFirstPassed), {&file.contents, 1});
  }
  const RunRecord record = Save(packed);
  ExpectAllReadBack(record);

  UnpackedBlobs blobs(record, saved_);
  std::map<std::string, ChunkFinder> readers;  // Each asks for its file's root only once.
  for (const auto& [name, file] : record.files) readers.try_emplace(name, blobs, file);
  for (int turn = 0; turn < 300; ++turn) {
    auto& [name, reader] = *std::next(readers.begin(), static_cast<int>(random() % readers.size()));
    const std::uint64_t chunk = random() % record.files.at(name).chunk_count();
    ASSERT_TRUE(AsText(reader.Chunk(chunk).value().bytes()) == texts_[name].substr(chunk * kChunkBytes, kChunkBytes));
  }
}

TEST_F(OutputsTest, APackTakesNoBlobThatItsReaderWouldRefuse) {
  EXPECT_FALSE(PackWriter(*saved_).Put(Bytes(2 * kMaxBlobBytes)));
}

TEST_F(OutputsTest, NoWrongByteInAPackGivesAWrongFile) {
  MakeLogs(20, 30);
  RunRecord record = Save();
  const Bytes sound = FileReader(*saved_, record.packs.at(0).file).ReadAll().value();
  std::size_t refused = 0;
  for (std::size_t place = 0; place < sound.size(); ++place) {
    Bytes forged = sound;
    forged[place] ^= 0x41;
    record.packs[0].file = WriteFile(*saved_, forged).value();
    if (CheckPackedFiles(record, *saved_)) ExpectAllReadBack(record);
    refused += CheckPackedFiles(record, *saved_) ? 0 : 1;
  }
  EXPECT_GT(refused, sound.size() - 8);  // A frame's header has bits that change nothing.
}

}  // namespace
}  // namespace tine
