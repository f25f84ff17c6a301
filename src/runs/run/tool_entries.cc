#include "runs/run/tool_entries.h"

#include <zstd.h>

namespace tine {
namespace {

constexpr std::size_t kFullBytes = 512 << 10;
constexpr std::size_t kMostBytes = 4 * kFullBytes;  // The last exchange may be a large one.
constexpr int kCompressionLevel = 3;

Result<> RepeatFromChain(const TaskId& task, LogStore& store, std::uint64_t calls, const ToolUse& use,
                         bool is_ancestors) {
  LogStore::Page page{.last = false};
  for (std::size_t first = 0; !page.last; first += page.entries.size()) {
    page = TRY(store.ReadPage(task, first));
    for (const LogEntry& entry : page.entries) {
      if (entry.request.kind != LogRequest::Kind::kUseTool) continue;
      for (const ToolExchange& exchange : TRY(ExchangesIn(entry))) {
        if (exchange.call.tool != use.call.tool) continue;
        TRY(use.source.Repeat(exchange, is_ancestors));
        if (--calls == 0) return {};
      }
    }
  }
  return Fail(ErrorKind::kUnavailable, "the input log lacks some of what task {} said to a tool", task.ToString());
}

}  // namespace

void ToolEntryBuilder::Add(ToolExchange exchange) {
  size_bytes_ +=
      sizeof exchange + exchange.call.input.size() + exchange.reply.output.size() + exchange.reply.errors.size();
  exchanges_.push_back(std::move(exchange));
}

bool ToolEntryBuilder::is_full() const { return size_bytes_ >= kFullBytes; }

Result<LogEntry> ToolEntryBuilder::Take() {
  const Bytes raw = Encode(exchanges_);
  Bytes stored(ZSTD_compressBound(raw.size()));
  const std::size_t size = ZSTD_compress(stored.data(), stored.size(), raw.data(), raw.size(), kCompressionLevel);
  if (ZSTD_isError(size) != 0) {
    return Fail(ErrorKind::kUnavailable, "cannot compress a tool's replies: {}", ZSTD_getErrorName(size));
  }
  size_bytes_ = 0;
  return LogEntry{{.kind = LogRequest::Kind::kUseTool, .size = std::exchange(exchanges_, {}).size()},
                  {.bytes = ToBytes(ByteView(stored).first(size))}};
}

Result<std::vector<ToolExchange>> ExchangesIn(const LogEntry& entry) {
  const auto malformed = [] { return Fail(ErrorKind::kAbort, "a tool's replies in the input log are malformed"); };
  const ByteView stored = entry.value.bytes ? ByteView(*entry.value.bytes) : ByteView();
  const std::uint64_t size = ZSTD_getFrameContentSize(stored.data(), stored.size());
  if (size > kMostBytes) return malformed();
  Bytes raw(size);
  if (ZSTD_decompress(raw.data(), raw.size(), stored.data(), stored.size()) != size) return malformed();
  auto exchanges = Decode<std::vector<ToolExchange>>(raw, "a tool's replies");
  if (!exchanges || entry.request.size == 0 || exchanges->size() < entry.request.size) return malformed();
  return exchanges;
}

Result<> RepeatEarlierCalls(const TaskId& task, LogStore& store, const ToolUse& use) {
  for (std::size_t depth = 0; depth <= task.depth() && depth < use.earlier_calls.size(); ++depth) {
    if (use.earlier_calls[depth] != 0)
      TRY(RepeatFromChain(task.AncestorAt(depth), store, use.earlier_calls[depth], use, depth < task.depth()));
  }
  return {};
}

}  // namespace tine
