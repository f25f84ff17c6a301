// Steps on sockets. They reach only the sequence's own, by a path in its folder or a port that it has just been given.
#pragma once

#include <netinet/in.h>
#include <sys/socket.h>
#include <sys/un.h>

#include "file_steps.h"

inline int WithPath(int (*call)(int, const sockaddr*, socklen_t)) {
  sockaddr_un address = {AF_UNIX, {}};
  std::strcpy(address.sun_path, OneOf({"s", "s", "t", "a"}));
  const int descriptor = Descriptor();
  int type = SOCK_STREAM;
  socklen_t size = sizeof type;
  getsockopt(descriptor, SOL_SOCKET, SO_TYPE, &type, &size);
  return type == SOCK_DGRAM ? 0 : call(descriptor, reinterpret_cast<sockaddr*>(&address), sizeof address);
}

// Sends one of the descriptors, or takes any that comes.
inline void PassFile(bool sends) {
  alignas(cmsghdr) char control[CMSG_SPACE(sizeof(int))] = {};
  iovec bytes = {sends ? buffer : Room(), 10};
  msghdr message = {nullptr, 0, &bytes, 1, control, sizeof control, 0};
  if (!sends) {
    if (Result(recvmsg(Descriptor(), &message, 0))) Note(message.msg_flags * 100 + message.msg_controllen);
    return;
  }
  *CMSG_FIRSTHDR(&message) = {CMSG_LEN(sizeof(int)), SOL_SOCKET, SCM_RIGHTS};
  const int passed = Descriptor();
  std::memcpy(CMSG_DATA(CMSG_FIRSTHDR(&message)), &passed, sizeof passed);
  if (TypeOf(passed) != S_IFSOCK && TypeOf(passed) != 0) Result(sendmsg(Descriptor(), &message, 0));
}

// Linux may deliver on loopback a little later, so these calls wait, and ask only what does not depend on when.
inline void TalkOnLoopback() {
  const int type = OneOf({SOCK_STREAM, SOCK_DGRAM});
  sockaddr_in address = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}, {}};
  auto* const name = reinterpret_cast<sockaddr*>(&address);
  socklen_t size = sizeof address;
  const int server = socket(AF_INET, type, 0), client = socket(AF_INET, type, 0);
  Result(bind(server, name, size));
  Result(getsockname(server, name, &size));
  Result(bind(client, name, size));
  Result(listen(server, 1));
  Result(send(client, buffer, 1, MSG_NOSIGNAL));
  Result(connect(client, name, size));
  const int ends[] = {client, type == SOCK_STREAM ? accept(server, nullptr, nullptr) : dup(server)};
  for (int turn = Below(4); turn > 0; --turn) {
    const int from = type == SOCK_STREAM ? Below(2) : 0;
    const long count = OneOf({1, 100, 5000});
    Result(send(ends[from], SomeBytes(), count, 0));
    Result(recv(ends[1 - from], Room(), 1, MSG_PEEK));
    Result(recv(ends[1 - from], Room(), count, MSG_WAITALL));
    NoteBytes(Room(), count);
  }
  Result(recv(ends[1], Room(), 1, MSG_DONTWAIT));
  if (type == SOCK_STREAM) {
    Result(connect(client, name, size));
    Result(shutdown(client, SHUT_WR));
    Result(recv(ends[1], Room(), 1, 0));
    Result(send(client, buffer, 1, MSG_NOSIGNAL));
    Result(send(ends[1], buffer, 7, 0));
    Result(recv(client, Room(), 7, MSG_WAITALL));
  }
  for (const int descriptor : {server, client, ends[1]}) close(descriptor);
}

inline constexpr Step kSocketSteps[] = {
    {"socket", 4,
     [] { Result(socket(AF_UNIX, OneOf({SOCK_STREAM, SOCK_STREAM, SOCK_SEQPACKET}) | SOCK_NONBLOCK, 0)); }},
    {"socketpair", 3,
     [] {
       int ends[2];
       const int type = OneOf({SOCK_STREAM, SOCK_SEQPACKET, SOCK_DGRAM});
       if (Result(socketpair(AF_UNIX, type | SOCK_NONBLOCK, 0, ends))) Note(ends[0] * 100 + ends[1]);
     }},
    {"bind", 6, [] { Result(WithPath(bind)); }},
    {"listen", 8, [] { Result(listen(Descriptor(), OneOf({0, 5}))); }},
    {"connect", 10, [] { Result(WithPath(connect)); }},
    {"accept", 6, [] { Result(accept4(Descriptor(), nullptr, nullptr, SOCK_NONBLOCK)); }},
    {"shutdown", 1, [] { Result(shutdown(Descriptor(), OneOf({SHUT_RD, SHUT_WR, SHUT_RDWR}))); }},
    {"send", 8, [] { Result(send(Descriptor(), SomeBytes(), OneOf({1, 50, 300}), MSG_NOSIGNAL)); }},
    {"recv", 8, [] { Result(recv(Descriptor(), Room(), OneOf({1, 60, 1000}), SomeOf({MSG_PEEK}))); }},
    {"send file", 2, [] { PassFile(true); }},
    {"take file", 3, [] { PassFile(false); }},
    {"peer", 2,
     [] {
       sockaddr_un address{};
       socklen_t size = sizeof address;
       if (Result((Below(2) == 0 ? getpeername : getsockname)(Descriptor(), reinterpret_cast<sockaddr*>(&address),
                                                              &size))) {
         Note(size);
         Note(address.sun_path);
       }
     }},
    {"loopback", 1, TalkOnLoopback},
};
