// Creating one fails the task, with a message that names the call.
//
// each: pthread_create fork vfork system popen posix_spawn execve socket socketpair
// failure: \b{each}\b

#include <pthread.h>
#include <spawn.h>
#include <sys/socket.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <string_view>

int main(int, char** argv) {
  const std::string_view call = argv[1];
  pthread_t thread;
  int ends[2];
  if (call == "pthread_create") pthread_create(&thread, nullptr, [](void*) -> void* { return nullptr; }, nullptr);
  if (call == "fork") ::fork();
  if (call == "vfork") vfork();
  if (call == "system") system("true");
  if (call == "popen") popen("true", "r");
  if (call == "posix_spawn") posix_spawn(ends, "/bin/true", nullptr, nullptr, argv, nullptr);
  if (call == "execve") execve("/bin/true", argv, nullptr);
  if (call == "socket") socket(AF_INET, SOCK_STREAM, 0);
  if (call == "socketpair") socketpair(AF_UNIX, SOCK_STREAM, 0, ends);
}
