#include "cluster/catalog/text_tail.h"

#include <algorithm>

namespace tine {
namespace {

constexpr std::size_t kFullTurnBytes = 64 << 10;  // So that a long one can be dropped in parts.

}  // namespace

void TextTail::Add(abi::Stream stream, ByteView text) {
  while (!text.empty()) {
    if (turns_.empty() || turns_.back().stream != stream || turns_.back().text.size() == kFullTurnBytes) {
      turns_.push_back({stream, end_});
      size_bytes_ += sizeof(Turn);
    }
    const ByteView some = text.first(std::min(text.size(), kFullTurnBytes - turns_.back().text.size()));
    Append(turns_.back().text, some);
    end_[stream] += some.size();
    size_bytes_ += some.size();
    text = text.subspan(some.size());
    for (; size_bytes_ > kMostBytes; turns_.pop_front()) size_bytes_ -= sizeof(Turn) + turns_.front().text.size();
  }
}

bool TextTail::Reaches(TextPosition from) const {
  const TextPosition begin = turns_.empty() ? end_ : turns_.front().begin;
  return from.stdout_bytes >= begin.stdout_bytes && from.stderr_bytes >= begin.stderr_bytes;
}

void TextTail::Read(TextPosition from, TextPosition to, std::uint64_t most_bytes, RunNews& news) const {
  if (!Reaches(from)) return;
  const auto is_past = [&](const Turn& turn) {
    return turn.begin.stdout_bytes <= from.stdout_bytes && turn.begin.stderr_bytes <= from.stderr_bytes;
  };
  auto turn = std::ranges::partition_point(turns_, is_past);
  if (turn != turns_.begin()) --turn;
  for (; turn != turns_.end() && most_bytes > 0; ++turn) {
    const bool is_stdout = turn->stream == abi::Stream::kStdout;
    const std::uint64_t begin = TextPosition(turn->begin)[turn->stream];
    const std::uint64_t first = std::max(from[turn->stream], begin);
    const std::uint64_t end = std::min(to[turn->stream], begin + turn->text.size());
    if (first >= end) continue;
    const ByteView text = ByteView(turn->text).subspan(first - begin, std::min(end - first, most_bytes));
    Append(is_stdout ? news.stdout_text : news.stderr_text, text);
    while (news.turns.empty() || (news.turns.size() % 2 == 1) != is_stdout) news.turns.push_back(0);
    news.turns.back() += text.size();
    most_bytes -= text.size();
  }
}

}  // namespace tine
