// The files in the images of a command, or of a bench's steps.
#pragma once

#include <set>

#include "abi/image.h"
#include "tools/why/trials.h"

namespace tine {

// A file or a link in an image.
struct PackedFile {
  std::string path;
  FileRef image;
  abi::ImageEntry entry;  // Its `start` is from the start of the image.
};
using PackedFiles = std::map<std::string, PackedFile>;

// The test's own, or else one of its steps, which have the same images.
const CommandSetup& CommandOf(const TestSetup& setup);

class TrialFiles {
 public:
  // `service` must outlive it.
  static Result<TrialFiles> Of(RunService& service, RunId run, const TestCase& test);
  static Result<TrialFiles> Of(RunService& service, const Trial& trial);

  const RerunJob& rerun() const { return rerun_; }
  // The rest are for a test that has images.
  std::filesystem::path folder() const;
  // By path. Of the images that the other does not have; of all, if that is null.
  Result<PackedFiles> FilesApartFrom(const TrialFiles* other) const;
  Result<Bytes> Read(const PackedFile& file) const { return Read(file.image, file.entry.start, file.entry.size); }
  Result<bool> HasAlike(const PackedFile& own, const TrialFiles& other, const PackedFile& others) const;
  // Replays the test on this host. None if that fails, or if its kernel is of 0.7.0, which does not say.
  std::set<std::string> FindOpened() const;

 private:
  TrialFiles(RunService& service, RunId run, TaskId task, RerunJob rerun, std::shared_ptr<BlobSource> blobs)
      : service_(&service), run_(run), task_(std::move(task)), rerun_(std::move(rerun)), blobs_(std::move(blobs)) {}

  Result<Bytes> Read(const FileRef& file, std::uint64_t offset, std::uint64_t size) const;
  Result<> AddFilesOf(const FileRef& image, PackedFiles& files) const;

  RunService* service_;
  RunId run_;
  TaskId task_;
  RerunJob rerun_;
  std::shared_ptr<BlobSource> blobs_;
};

}  // namespace tine
