#include "toolchain/kernel/sockets/network.h"

#include <net/if.h>
#include <net/if_arp.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>
#include <bit>
#include <cstring>
#include "toolchain/kernel/core/text.h"
#include "toolchain/kernel/files/devices.h"
#include "toolchain/kernel/files/proc.h"

namespace tine::kernel {
namespace {

constexpr std::string_view kLoopback = "lo";
constexpr int kLoopbackIndex = 1, kLoopbackMtu = 65536;

sockaddr AddressOf(std::uint32_t host) {
  return std::bit_cast<sockaddr>(sockaddr_in{.sin_family = AF_INET, .sin_addr = {std::byteswap(host)}});
}

CallResult ListInterfaces(User<ifconf> given) {
  ifconf list = TRY(given.Load());
  const User<ifreq> to{reinterpret_cast<Address>(list.ifc_buf)};
  const bool has_room = list.ifc_len >= static_cast<int>(sizeof(ifreq));
  ifreq loopback;
  std::memset(&loopback, 0, sizeof loopback);
  kLoopback.copy(loopback.ifr_name, IFNAMSIZ);
  loopback.ifr_addr = AddressOf(INADDR_LOOPBACK);
  if (has_room) TRY(to.StoreUnlessNull(loopback));
  list.ifc_len = has_room || !to ? sizeof loopback : 0;
  return given.Store(list);
}

// False if it is not a question about an interface.
bool Answer(std::uint32_t request, ifreq& interface) {
  switch (request) {
    case SIOCGIFNAME:
      std::memset(interface.ifr_name, 0, IFNAMSIZ);
      return kLoopback.copy(interface.ifr_name, IFNAMSIZ), true;
    case SIOCGIFINDEX:
      return interface.ifr_ifindex = kLoopbackIndex, true;
    case SIOCGIFFLAGS:
      return interface.ifr_flags = IFF_UP | IFF_LOOPBACK | IFF_RUNNING, true;
    case SIOCGIFADDR:
    case SIOCGIFDSTADDR:
      return interface.ifr_addr = AddressOf(INADDR_LOOPBACK), true;
    case SIOCGIFBRDADDR:
      return interface.ifr_addr = AddressOf(0), true;
    case SIOCGIFNETMASK:
      return interface.ifr_addr = AddressOf(IN_CLASSA_NET), true;
    case SIOCGIFHWADDR:
      return interface.ifr_hwaddr = {.sa_family = ARPHRD_LOOPBACK}, true;
    case SIOCGIFMTU:
      return interface.ifr_mtu = kLoopbackMtu, true;
    case SIOCGIFMETRIC:
      return interface.ifr_metric = 0, true;
    case SIOCGIFTXQLEN:
      return interface.ifr_qlen = 1000, true;
    default:
      return false;
  }
}

std::string UpperHex(std::uint64_t value, std::size_t digits) {
  std::string text = Hex(value, digits);
  for (char& digit : text) digit = digit >= 'a' ? static_cast<char>(digit - 'a' + 'A') : digit;
  return text;
}

std::string InTable(int family, const SocketAddress& address) {
  const auto words = std::bit_cast<std::array<std::uint32_t, 4>>(address.host);
  std::string text;
  for (const std::uint32_t word : std::span(words).last(family == AF_INET ? 1 : 4)) text += UpperHex(word, 8);
  return text + ":" + UpperHex(address.port, 4);
}

std::string InternetTable(int family, int type) {
  std::string text = Text("  sl  local_address ", family == AF_INET ? "rem_address" : "remote_address",
                          "   st tx_queue rx_queue tr tm->when retrnsmt   uid  timeout inode\n");
  int row = 0;
  for (const Socket* socket : AllSockets()) {
    const Result<SocketAddress> peer = socket->PeerName();
    const bool is_shown = type == SOCK_DGRAM ? socket->name().port != 0 : peer || socket->is_listening();
    if (socket->family() != family || socket->type() != type || !is_shown) continue;
    const bool has_heard_close = type == SOCK_STREAM && (socket->Events() & POLLRDHUP) != 0;
    const int state = socket->is_listening() ? TCP_LISTEN
                      : !peer                ? TCP_CLOSE
                      : has_heard_close      ? TCP_CLOSE_WAIT
                                             : TCP_ESTABLISHED;
    text +=
        Text("   ", row++, ": ", InTable(family, socket->name()), " ", InTable(family, peer.value_or(SocketAddress())),
             " ", UpperHex(state, 2), " 00000000:00000000 00:00000000 00000000  ", kUserId, "        0 ",
             socket->inode()->number, " 1 0000000000000000 0\n");
  }
  return text;
}

std::string LocalTable() {
  std::string text = "Num       RefCount Protocol Flags    Type St Inode Path\n";
  for (const Socket* socket : AllSockets()) {
    if (socket->family() != AF_UNIX) continue;
    std::string path = socket->name().path;
    std::ranges::replace(path, '\0', '@');
    text += Text("0000000000000000: 00000002 00000000 ", socket->is_listening() ? "00010000 " : "00000000 ",
                 Hex(socket->type(), 4), socket->PeerName() ? " 03 " : " 01 ", socket->inode()->number,
                 path.empty() ? "" : " ", path, "\n");
  }
  return text;
}

}  // namespace

CallResult ControlInterfaces(std::uint32_t request, Address argument) {
  if (request == SIOCGIFCONF) return ListInterfaces({argument});
  if (ifreq unused{}; !Answer(request, unused)) return Error(ENOTTY);
  const User<ifreq> given{argument};
  ifreq interface = TRY(given.Load());
  interface.ifr_name[IFNAMSIZ - 1] = '\0';
  if (request == SIOCGIFNAME ? interface.ifr_ifindex != kLoopbackIndex : interface.ifr_name != kLoopback)
    return Error(ENODEV);
  Answer(request, interface);
  return given.Store(interface);
}

void AddNetworkFiles(Inode& proc) {
  // Each is made when it is looked for, so that tests which never look pay nothing.
  const auto find = [](const std::string& name) -> InodePointer {
    if (name == "unix") return MakeTextFile(LocalTable);
    if (name == "if_inet6") return MakeTextFile([] { return Text(Hex(1, 32), " 01 80 10 80       lo\n"); });
    if (name != "tcp" && name != "tcp6" && name != "udp" && name != "udp6") return nullptr;
    return MakeTextFile([name] {
      return InternetTable(name.ends_with('6') ? AF_INET6 : AF_INET,
                           name.starts_with("tcp") ? SOCK_STREAM : SOCK_DGRAM);
    });
  };
  const auto list = [] { return std::vector<std::string>{"if_inet6", "tcp", "tcp6", "udp", "udp6", "unix"}; };
  AddFolder(proc, "net", {.list = list, .find = find});
}

}  // namespace tine::kernel
