// A switch between network namespaces, for hosts whose kernel has no netem. It delays each packet, and caps what each
// host sends and receives.
//
//   delay_line HOSTS ONE_WAY_US MB_PER_S
//
// It makes the devices line0, line1 and so on, and prints a line. Whoever moves device N into a namespace gives it the
// address 10.9.0.(N+1).
#include <fcntl.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <condition_variable>
#include <cstdio>
#include <cstdlib>
#include <deque>
#include <map>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

namespace {

using Clock = std::chrono::steady_clock;
using Packet = std::vector<unsigned char>;

constexpr std::size_t kMostPacketBytes = 65536;
constexpr std::size_t kLastByteOfDestination = 19;  // In a header of IPv4.
constexpr std::chrono::milliseconds kLongestQueue(50);

struct Wire {
  std::chrono::microseconds delay;
  double bytes_per_s;

  Clock::duration TimeFor(const Packet& packet) const {
    return std::chrono::nanoseconds(static_cast<long>(1e9 * static_cast<double>(packet.size()) / bytes_per_s));
  }
};

class Port {
 public:
  Port(int index, Wire wire) : wire_(wire), device_(open("/dev/net/tun", O_RDWR | O_CLOEXEC)) {
    ifreq request{};
    request.ifr_flags = IFF_TUN | IFF_NO_PI;
    ("line" + std::to_string(index)).copy(request.ifr_name, IFNAMSIZ - 1);
    if (ioctl(device_, TUNSETIFF, &request) == 0) return;
    std::perror("delay_line: /dev/net/tun");
    std::_Exit(1);
  }

  void ForwardTo(std::deque<Port>& ports) const {
    Packet buffer(kMostPacketBytes);
    Clock::time_point sent_until;
    for (ssize_t size = 0; (size = read(device_, buffer.data(), buffer.size())) >= 0;) {
      const std::size_t to = buffer[kLastByteOfDestination] - 1;
      const Clock::time_point now = Clock::now();
      if (buffer[0] >> 4 != 4 || to >= ports.size() || sent_until > now + kLongestQueue) continue;
      Packet packet(buffer.begin(), buffer.begin() + size);
      sent_until = std::max(sent_until, now) + wire_.TimeFor(packet);
      ports[to].Accept(std::move(packet), sent_until + wire_.delay);
    }
  }

  [[noreturn]] void Deliver() {
    Clock::time_point received_until;
    while (true) {
      const auto [arrival, packet] = AwaitArrival();
      if (received_until > arrival + kLongestQueue) continue;
      const Clock::time_point begins = std::max(received_until, arrival);
      received_until = begins + wire_.TimeFor(packet);
      std::this_thread::sleep_until(begins);
      std::ignore = write(device_, packet.data(), packet.size());  // A host that is down drops it.
    }
  }

 private:
  void Accept(Packet packet, Clock::time_point arrival) {
    const std::scoped_lock lock(mutex_);
    const auto added = on_their_way_.emplace(arrival, std::move(packet));
    if (added == on_their_way_.begin()) changed_.notify_one();
  }

  std::pair<Clock::time_point, Packet> AwaitArrival() {
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [&] { return !on_their_way_.empty(); });
    while (Clock::now() < on_their_way_.begin()->first) changed_.wait_until(lock, on_their_way_.begin()->first);
    auto first = on_their_way_.extract(on_their_way_.begin());
    return {first.key(), std::move(first.mapped())};
  }

  Wire wire_;
  int device_;
  std::mutex mutex_;
  std::condition_variable changed_;
  std::multimap<Clock::time_point, Packet> on_their_way_;
};

}  // namespace

int main(int argc, char** argv) {
  if (argc != 4) return std::fputs("usage: delay_line HOSTS ONE_WAY_US MB_PER_S\n", stderr), 2;
  const Wire wire{std::chrono::microseconds(std::stoi(argv[2])), std::stod(argv[3]) * 1e6};
  std::deque<Port> ports;
  for (int index = 0; index < std::stoi(argv[1]); ++index) ports.emplace_back(index, wire);
  std::vector<std::jthread> threads;
  for (Port& port : ports) {
    threads.emplace_back([&] { port.ForwardTo(ports); });
    threads.emplace_back([&] { port.Deliver(); });
  }
  std::puts("ready");
  std::fflush(stdout);
}
