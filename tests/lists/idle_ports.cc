// Uses terminals and named pipes that nobody attaches to, by a seed, and prints each result. It needs nothing of
// Tine's.
#include <dirent.h>
#include <fcntl.h>
#include <poll.h>
#include <pty.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <random>
#include <string>
#include <vector>

namespace {

long Show(const char* what, long result) {
  std::printf("%s %s\n", what, result < 0 ? strerrorname_np(errno) : std::to_string(result).c_str());
  return result;
}

void ShowEvents(int descriptor) {
  pollfd polled = {descriptor, POLLIN | POLLOUT};
  poll(&polled, 1, 0);
  Show("events", polled.revents);
}

void ShowRead(int descriptor, std::size_t size) {
  std::string bytes(size, '\0');
  if (Show("read", read(descriptor, bytes.data(), size)) > 0) std::puts(bytes.c_str());
}

// Linux echoes a moment later, so this waits for the end of the line.
void ShowEcho(int master, std::mt19937& draw) {
  std::string line;
  for (std::size_t left = draw() % 20; left > 0; --left) line += "ab ~\t\r\n\1\7\33\17\200\377"[draw() % 14];
  line += "$\n";
  Show("write", write(master, line.data(), line.size()));
  for (std::string echo; !echo.ends_with("$\r\n");) {
    pollfd polled = {master, POLLIN};
    poll(&polled, 1, -1);
    if (char byte = 0; read(master, &byte, 1) == 1) std::printf("%02x", (echo += byte).back() & 0xff);
  }
}

void UseTerminal(std::mt19937& draw) {
  termios modes = {};
  cfmakeraw(&modes);
  const bool is_raw = draw() % 2 == 0;
  int master = -1, other = -1;
  if (draw() % 2 == 0) {
    Show("openpty", openpty(&master, &other, nullptr, is_raw ? &modes : nullptr, nullptr));
    Show("same name", std::string(ttyname(other)) == ptsname(master));
  } else {
    master = posix_openpt(O_RDWR | O_NOCTTY);
    Show("locked", open(ptsname(master), O_RDWR | O_NOCTTY));
    Show("unlock", grantpt(master) + unlockpt(master));
    if (is_raw) Show("set", tcsetattr(master, TCSANOW, &modes));
    if (draw() % 2 == 0) other = open(ptsname(master), O_RDWR | O_NOCTTY);
  }
  fcntl(master, F_SETFL, O_NONBLOCK);
  struct stat status = {};
  Show("is a device", fstat(master, &status) == 0 && S_ISCHR(status.st_mode) && isatty(master) == 1);
  Show("get", tcgetattr(master, &modes));
  std::printf("%x %x %x %x %d\n", modes.c_iflag, modes.c_oflag, modes.c_cflag, modes.c_lflag, modes.c_cc[VERASE]);
  for (int left = 8; left > 0; --left) {
    const unsigned choice = draw() % 4;
    if (choice == 0) is_raw ? void(Show("write", write(master, "\3\177text\n", 7))) : ShowEcho(master, draw);
    if (choice == 1) ShowRead(master, 10);
    if (choice == 2) ShowEvents(master);
    if (choice == 3) Show("drain", tcdrain(master));
  }
  close(other);
  ShowEvents(master);
  ShowRead(master, 1);
  close(master);
}

void ShowEntries() {
  DIR* folder = opendir(".");
  int pipes = 0;
  while (const dirent* entry = readdir(folder)) pipes += entry->d_type == DT_FIFO ? 1 : 0;
  closedir(folder);
  Show("pipes", pipes);
}

void UseNamedPipes(std::mt19937& draw) {
  std::vector<int> ends;
  for (int left = 150; left > 0; --left) {
    const char* name = draw() % 2 == 0 ? "a" : "b";
    const int access = std::array{O_RDONLY, O_WRONLY, O_RDWR}[draw() % 3];
    const unsigned choice = draw() % (ends.empty() ? 7 : 13);
    const auto end = ends.begin() + (ends.empty() ? 0 : draw() % ends.size());
    struct stat status = {};
    if (choice == 0) Show("mkfifo", mkfifo(name, 0644));
    if (choice == 1) Show("rename or remove", draw() % 2 == 0 ? rename(name, "b") : unlink(name));
    if (choice == 2) Show("mode", stat(name, &status) < 0 ? -1L : status.st_mode);
    if (choice == 3) Show("chmod", chmod(name, 0600));
    if (choice == 4) ShowEntries();
    if (choice == 5 || choice == 6) {
      const int opened = open(name, access | O_NONBLOCK);
      if (Show("open", opened < 0 ? -1 : 0) == 0) ends.push_back(opened);
    }
    if (choice == 7) Show("write", write(*end, "0123456789", 1 + draw() % 10));
    if (choice == 8) ShowRead(*end, 1 + draw() % 10);
    if (choice == 9 || choice == 10) ShowEvents(*end);
    if (choice > 10) {
      close(*end);
      ends.erase(end);
    }
  }
}

}  // namespace

int main(int /*argc*/, char** argv) {
  std::signal(SIGPIPE, SIG_IGN);
  umask(022);
  std::mt19937 draw(std::stoul(argv[1]));
  for (int left = 3; left > 0; --left) UseTerminal(draw);
  UseNamedPipes(draw);
}
