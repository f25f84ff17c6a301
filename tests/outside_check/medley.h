// A job of phases, each of which moves bulk data by another means. With `forks` false it is plain loops, and must
// come to the same sum. model.py has the same choice of phases, for their steps.
#pragma once

#include <tine/tine.h>

#include <cstdio>
#include <deque>
#include <vector>

using u64 = unsigned long long;

u64 Mix(u64 x);

template <bool forks>
class Medley {
 public:
  // `mib` is a power of two. Only an odd `salt` reads the clock. With its next bit, the same few blocks keep coming
  // back.
  Medley(u64 salt, u64 mib, u64 width) : salt_(salt), size_(mib << 17), width_(width) {}

  u64 Run(u64 phases) {
    for (u64 phase = 0; phase < phases; ++phase) {
      key_ = Mix(salt_ + phase);
      constexpr void (Medley::* kPhases[])() = {&Medley::Slices, &Medley::Columns, &Medley::Scatter, &Medley::Count,
                                                &Medley::Bags,   &Medley::Nested,  &Medley::Late,    &Medley::Deep,
                                                &Medley::Fail,   &Medley::Stamp};
      (this->*kPhases[phase == 0 ? 0 : key_ % (9 + salt_ % 2)])();
      if (forks) std::printf("phase %llu\n", phase), std::fflush(stdout);
    }
    while (!late_.empty()) JoinLate();
    Each(width_,
         [&](u64 i) {
           for (u64 at = First(i); at < First(i + 1); ++at) sum_ += Mix(now_[at] + at);
           for (u64 at = i; at < counts_.size(); at += width_) sum_ += Mix(counts_[at] + at);
           sum_ += Sum(bags_[i]);
         },
         {.reduce = {tine::sum(sum_)}});
    return sum_;
  }

 private:
  static void Each(u64 count, auto body, tine::ForkOptions options = {}) {
    if constexpr (forks) return tine::parallel_for(count, body, options);
    for (u64 i = 0; i < count; ++i) body(i);
  }

  static u64 Sum(const std::vector<u64>& words) {
    u64 sum = 0;
    for (u64 word : words) sum = Mix(sum + word);
    return sum;
  }

  u64 First(u64 i) const { return size_ * i / width_; }
  bool Repeats() const { return salt_ & 2; }
  u64 Stir(u64 word, u64 at) const { return Repeats() ? (word + 1) % 3 + 3 * (at % 8192) : Mix(word + key_ + at); }
  u64 Far(u64 at) const { return Stir(now_[(at + size_ / 3) % size_], at); }

  void Slices() {
    Each(width_, [&](u64 i) {
      for (u64 at = First(i); at < First(i + 1); ++at) next_[at] = Far(at);
    });
    for (u64 at = size_ / 4; at < size_ / 2; ++at) next_[at] = Stir(next_[at], at);
    now_.swap(next_);
  }

  void Column(u64 first, u64 end, u64 column, u64 columns) {
    const u64 run = 1 + (1 << (key_ >> 8) % 10);
    for (u64 row = first + column * run; row < end; row += columns * run) {
      for (u64 at = row; at < std::min(row + run, end); ++at) next_[at] = Far(at);
    }
  }

  void Columns() {
    Each(width_, [&](u64 i) { Column(0, size_, i, width_); });
    now_.swap(next_);
  }

  void Scatter() {
    Each(width_, [&](u64 i) {
      for (u64 j = i; j < size_ >> (4 + (key_ >> 8) % 6); j += width_) {
        const u64 at = j * (key_ >> 16 | 1) % size_;
        now_[at] = Stir(now_[at], at);
      }
    });
  }

  void Tally(u64 first, u64 end) {
    for (u64 at = 0; Repeats() && at < counts_.size(); ++at) counts_[at] += at * at;
    for (u64 at = first; !Repeats() && at < end; at += 4) counts_[now_[at] % counts_.size()] += at;
  }

  void Count() {
    Each(width_, [&](u64 i) { Tally(First(i), First(i + 1)); }, {.reduce = {tine::sum(counts_)}});
  }

  // Each child frees a block of an earlier one's, and leaves its own.
  void Bags() {
    Each(width_, [&](u64 i) {
      std::vector<u64> bag{Sum(bags_[(i + 1) % width_])};
      while (bag.size() < Mix(key_ + i) % (size_ / width_ / 2)) bag.push_back(bag.back() + now_[First(i) + bag.size()]);
      next_bags_[i] = std::move(bag);
    });
    bags_.swap(next_bags_);
  }

  void Nested() {
    const tine::ForkOptions counting{.reduce = {tine::sum(counts_)}};
    Each(
        width_,
        [&](u64 i) {
          Each(3, [&](u64 j) { Column(First(i), First(i + 1), j, 3), Tally(First(i) + j, First(i + 1)); }, counting);
          for (u64 at = First(i); at < First(i + 1); at += 1001) next_[at] = Stir(next_[at], at);
        },
        counting);
    now_.swap(next_);
  }

  // It is joined only when the next but one is forked, and so reads a snapshot that has long been replaced.
  void Late() {
    if (late_.size() == 2) JoinLate();
    const auto sample = [this] {
      std::vector<u64> words;
      for (u64 at = 0; at < size_; at += 37) words.push_back(now_[at] + counts_[at % counts_.size()]);
      return words;
    };
    if constexpr (forks) late_.push_back(tine::fork(sample));
    if constexpr (!forks) late_.push_back(sample());
  }

  void JoinLate() {
    if constexpr (forks) now_[size_ / 2] += Sum(late_.front().join());
    if constexpr (!forks) now_[size_ / 2] += Sum(late_.front());
    late_.pop_front();
  }

  // A chain, with a leaf at each level. So deep, tasks pick their blocks from the common heap.
  std::vector<u64> Chain(u64 key, u64 depth) {
    if (depth == 0) return std::vector<u64>(1 + key % 20'000, now_[key % size_]);
    std::vector<u64> parts[2];
    Each(2, [&](u64 i) { parts[i] = Chain(Mix(key + i), i * (depth - 1)); });
    parts[1].push_back(Sum(parts[0]));
    return parts[1];
  }

  void Deep() {
    Each(2, [&](u64 i) { bags_[i] = Chain(key_ + Sum(bags_[i]), 24); });
  }

  void Fail() {
    const auto body = [&](u64 i) {
      for (u64 at = First(i); at < First(i + 1); ++at) now_[at] = Stir(now_[at], at);
      if (forks && i == 1) std::fprintf(stderr, "%6000llx\n", now_[First(i)]);
      if (i % 3 == 1) std::abort();
    };
    if constexpr (forks) tine::fork_each(width_, body).join_all();
    for (u64 i = 0; !forks && i < width_; ++i) i % 3 == 1 ? void() : body(i);
  }

  // The clock goes into the data and comes out again, unless a task that is run twice reads two times.
  void Stamp() {
    std::vector<u64> stamps(width_);
    Each(width_, [&](u64 i) {
      stamps[i] = forks ? tine::io::now().time_since_epoch().count() : 0;
      for (u64 at = First(i); at < First(i + 1); ++at) next_[at] = Far(at) ^ stamps[i];
    });
    Each(width_, [&](u64 child) {
      const u64 i = width_ - 1 - child;
      for (u64 at = First(i); at < First(i + 1); ++at) now_[at] = next_[at] ^ stamps[i];
    });
  }

  const u64 salt_, size_, width_;
  u64 key_ = 0, sum_ = 0;
  std::vector<u64> now_ = std::vector<u64>(size_), next_ = now_, counts_ = std::vector<u64>(size_ / 16);
  std::vector<std::vector<u64>> bags_{width_}, next_bags_{width_};
  std::deque<std::conditional_t<forks, tine::Task<std::vector<u64>>, std::vector<u64>>> late_;
};
