// The transport by itself: how much must a node have asked for to fill the wire, and how long does an answer then take?
//
//   exchange CREDENTIALS THREADS BYTES_PER_ANSWER HOST:PORT...
//
// Start it in place of every node of a cluster at once, with that node's credentials and all the nodes' addresses.
// Each asks others at random, and doubles the number of its open requests every few seconds.
#include <fmt/core.h>

#include <algorithm>
#include <condition_variable>
#include <cstring>
#include <ctime>
#include <mutex>
#include <random>
#include <span>
#include <thread>

#include "net/tls_transport.h"

namespace tine {
namespace {

using Clock = std::chrono::steady_clock;
using namespace std::chrono_literals;

constexpr std::size_t kLeastOpenBytes = 1 << 20;
constexpr std::size_t kMostOpenBytes = 64 << 20;

// A request is the time at which it was made, and so is the start of its answer.
Bytes Request() {
  Bytes request(sizeof(Clock::rep));
  const Clock::rep now = Clock::now().time_since_epoch().count();
  std::memcpy(request.data(), &now, sizeof now);
  return request;
}

double MillisecondsSince(ByteView request) {
  Clock::rep then = 0;
  std::memcpy(&then, request.data(), sizeof then);
  return std::chrono::duration<double, std::milli>(Clock::now().time_since_epoch() - Clock::duration(then)).count();
}

double Percentile(std::vector<double>& values, std::size_t percent) {
  std::ranges::sort(values);
  return values.empty() ? 0 : values[values.size() * percent / 100];
}

class Exchange {
 public:
  Exchange(Transport& transport, std::uint32_t nodes, std::size_t answer_bytes)
      : transport_(transport), nodes_(nodes), answer_bytes_(answer_bytes) {
    transport.Listen(Channel::kSchedule, [this](NodeId from, Bytes request) {
      request.resize(answer_bytes_);
      transport_.Send(from, Channel::kBlobs, std::move(request));
    });
    transport.Listen(Channel::kBlobs, [this](NodeId, const Bytes& answer) {
      Note(answers_ms_, answer);
      transport_.Send(Other(), Channel::kSchedule, Request());
    });
    transport.Listen(Channel::kHealth,
                     [this](NodeId from, Bytes ping) { transport_.Send(from, Channel::kCatalog, std::move(ping)); });
    transport.Listen(Channel::kCatalog, [this](NodeId, const Bytes& ping) { Note(pings_ms_, ping); });
  }

  void Measure(std::size_t open_bytes) {
    for (; open_ * answer_bytes_ < open_bytes; ++open_) transport_.Send(Other(), Channel::kSchedule, Request());
    std::this_thread::sleep_for(1s);
    Take(answers_ms_);
    const std::clock_t processor_before = std::clock();
    const Clock::time_point began = Clock::now();
    for (; Clock::now() < began + 2s; std::this_thread::sleep_for(5ms)) {
      transport_.Send(Other(), Channel::kHealth, Request());
    }
    std::vector<double> answers = Take(answers_ms_);
    std::vector<double> pings = Take(pings_ms_);
    const double gb = static_cast<double>(answers.size() * answer_bytes_) / 1e9;
    fmt::print(
        "{:2} MiB open: {:4.0f} MB/s, {:.1f} core-s/GB; ms, median and 99%: answer {:.0f} {:.0f}, ping {:.1f} {:.0f}\n",
        open_bytes >> 20, 1e3 * gb / std::chrono::duration<double>(Clock::now() - began).count(),
        static_cast<double>(std::clock() - processor_before) / CLOCKS_PER_SEC / gb, Percentile(answers, 50),
        Percentile(answers, 99), Percentile(pings, 50), Percentile(pings, 99));
  }

 private:
  NodeId Other() {
    const std::scoped_lock lock(mutex_);
    return static_cast<NodeId>((std::to_underlying(transport_.self()) + 1 + random_() % (nodes_ - 1)) % nodes_);
  }
  void Note(std::vector<double>& times_ms, ByteView request) {
    const std::scoped_lock lock(mutex_);
    times_ms.push_back(MillisecondsSince(request));
  }
  std::vector<double> Take(std::vector<double>& times_ms) {
    const std::scoped_lock lock(mutex_);
    return std::exchange(times_ms, {});
  }

  Transport& transport_;
  std::uint32_t nodes_;
  std::size_t answer_bytes_;
  std::size_t open_ = 0;
  std::mutex mutex_;
  std::minstd_rand random_{std::random_device()()};
  std::vector<double> answers_ms_;
  std::vector<double> pings_ms_;
};

Result<> Run(std::span<char*> arguments) {
  if (arguments.size() < 5) return Fail(ErrorKind::kBadInput, "usage: exchange CREDENTIALS THREADS BYTES HOST:PORT...");
  const Credentials credentials = TRY(Credentials::Load(arguments[0]));
  TransportOptions options;
  options.bulk_threads = std::stoi(arguments[1]);
  for (const char* address : arguments.subspan(3)) options.nodes.push_back(TRY(HostPort::Parse(address)));
  options.listen = {"0.0.0.0", options.nodes.at(std::to_underlying(std::get<NodeId>(credentials.identity()))).port};
  const std::unique_ptr<TlsTransport> transport = TRY(TlsTransport::Open(options, credentials));
  Exchange exchange(*transport, options.nodes.size(), std::stoul(arguments[2]));
  transport->Start();
  std::this_thread::sleep_for(2s);  // For the others to start, and then to end.
  for (std::size_t open_bytes = kLeastOpenBytes; open_bytes <= kMostOpenBytes; open_bytes *= 2) {
    exchange.Measure(open_bytes);
  }
  std::this_thread::sleep_for(1s);
  transport->Stop();
  return {};
}

}  // namespace
}  // namespace tine

int main(int argc, char** argv) {
  const tine::Result<> done = tine::Run(std::span(argv, argc).subspan(1));
  if (!done) fmt::print(stderr, "{}\n", done.error().message);
  return done ? 0 : 1;
}
