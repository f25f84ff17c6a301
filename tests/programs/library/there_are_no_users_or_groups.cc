// Looking one up finds nobody, in any task, and needs no socket.
//
// each: root_first children_first

#include <grp.h>
#include <netdb.h>
#include <pwd.h>
#include <tine/tine.h>
#include <unistd.h>

#include <cassert>
#include <string>

void LookUp(size_t) {
  passwd user, *found = &user;
  char room[1024];
  getpwuid_r(getuid(), &user, room, sizeof room, &found);
  assert(!found && !getpwuid(getuid()) && !getpwnam("tine") && !getgrgid(getgid()) && !getservbyname("http", "tcp"));
}

int main(int, char** argv) {
  if (argv[1] == std::string("root_first")) LookUp(0);
  tine::parallel_for(3, LookUp);
  LookUp(0);
}
