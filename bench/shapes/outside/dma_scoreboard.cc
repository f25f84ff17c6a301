// A DMA engine with eight channels copies random buffers about a sparse RAM of 48 address bits. A scoreboard keeps its
// own copy of each word, and every burst goes to a log that is flushed at once.
// It knows nothing of Tine: run it from dma_scoreboard.toml.  Usage: dma_scoreboard SEED [descriptors]
#include <algorithm>
#include <array>
#include <cstdint>
#include <cstdlib>
#include <deque>
#include <fstream>
#include <iostream>
#include <map>
#include <memory>
#include <random>
#include <unordered_map>
#include <vector>

constexpr int kChannels = 8, kBuffersPerChannel = 600;
constexpr uint64_t kPageWords = 512, kBurstWords = 16;

uint64_t Unwritten(uint64_t address) { return address * 0x9e3779b97f4a7c15; }

class SparseRam {
 public:
  uint64_t Read(uint64_t address) const {
    const auto page = pages_.find(address / kPageWords);
    return page == pages_.end() ? Unwritten(address) : page->second[address % kPageWords];
  }
  void Write(uint64_t address, uint64_t value) {
    std::vector<uint64_t>& page = pages_[address / kPageWords];
    while (page.size() < kPageWords) page.push_back(Unwritten(address - address % kPageWords + page.size()));
    page[address % kPageWords] = value;
  }
  size_t pages() const { return pages_.size(); }

 private:
  std::map<uint64_t, std::vector<uint64_t>> pages_;
};

struct Descriptor {
  uint64_t from = 0, to = 0, words = 0;
};
struct Burst {
  int channel;
  uint64_t to, due;
  std::vector<uint64_t> data;
};
struct Channel {
  std::vector<uint64_t> buffers;
  Descriptor job;
  uint64_t read = 0, written = 0;
};

class Bench {
 public:
  explicit Bench(uint64_t seed) : random_(seed) {
    for (Channel& channel : channels_)
      for (int i = 0; i < kBuffersPerChannel; ++i) channel.buffers.push_back(random_() >> 19);
  }

  bool Run(uint64_t descriptors) {
    for (; done_ < descriptors; ++cycle_) {
      if (in_flight_.size() < 12) Issue(random_() % kChannels);
      if (!in_flight_.empty() && in_flight_.front()->due <= cycle_) Retire();
    }
    std::cout << cycle_ << " cycles, " << ram_.pages() << " pages, " << errors_ << " errors\n";
    return errors_ == 0;
  }

 private:
  void Issue(int index) {
    Channel& channel = channels_[index];
    if (channel.written == channel.job.words) {
      const size_t from = random_() % kBuffersPerChannel;
      const size_t to = (from + 1 + random_() % (kBuffersPerChannel - 1)) % kBuffersPerChannel;
      channel.job = {channel.buffers[from], channel.buffers[to], 1 + random_() % 128};
      channel.read = channel.written = 0;
    }
    if (channel.read == channel.job.words) return;
    auto burst =
        std::make_unique<Burst>(Burst{index, channel.job.to + channel.read, cycle_ + 20 + random_() % 200, {}});
    const uint64_t end = std::min(channel.job.words, channel.read + kBurstWords);
    for (; channel.read < end; ++channel.read) burst->data.push_back(ram_.Read(channel.job.from + channel.read));
    in_flight_.push_back(std::move(burst));
  }

  void Retire() {
    const std::unique_ptr<Burst> burst = std::move(in_flight_.front());
    in_flight_.pop_front();
    for (size_t i = 0; i < burst->data.size(); ++i) ram_.Write(burst->to + i, burst->data[i]);
    log_ << std::dec << cycle_ << " ch" << burst->channel << " WRITE len=" << burst->data.size() << std::hex
         << " addr=" << burst->to * 8 << " data=" << burst->data[0] << std::endl;
    Channel& channel = channels_[burst->channel];
    channel.written += burst->data.size();
    if (channel.written == channel.job.words) Check(channel.job);
  }

  void Check(const Descriptor& job) {
    for (uint64_t i = 0; i < job.words; ++i) {
      const auto known = expected_.find(job.from + i);
      const uint64_t value = known == expected_.end() ? Unwritten(job.from + i) : known->second;
      expected_[job.to + i] = value;
      errors_ += ram_.Read(job.to + i) != value;
    }
    ++done_;
  }

  std::mt19937_64 random_;
  SparseRam ram_;
  std::array<Channel, kChannels> channels_;
  std::deque<std::unique_ptr<Burst>> in_flight_;
  std::unordered_map<uint64_t, uint64_t> expected_;
  std::ofstream log_{"transactions.log"};
  uint64_t cycle_ = 0, done_ = 0, errors_ = 0;
};

int main(int argc, char** argv) {
  Bench bench(argc > 1 ? std::atoll(argv[1]) : 1);
  const bool passed = bench.Run(argc > 2 ? std::atoll(argv[2]) : 15000);
  std::cout << (passed ? "TEST PASSED\n" : "TEST FAILED\n");
  return passed ? 0 : 1;
}
