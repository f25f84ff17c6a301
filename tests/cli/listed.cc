// A bench that knows nothing of Tine. It does what each of its arguments says, in order.
#include <cstdlib>
#include <fstream>
#include <iostream>
#include <string>

int main(int argc, char** argv) {
  for (int i = 1; i < argc; ++i) {
    const std::string argument = argv[i];
    const std::string verb = argument.substr(0, argument.find('='));
    const std::string value = argument.substr(argument.find('=') + 1);
    if (verb == "say") std::cout << value << '\n';
    if (verb == "show") std::cout << std::ifstream(value).rdbuf();
    if (verb == "log") std::ofstream("sim.log") << value;
    if (verb == "exit") return std::stoi(value);
    for (volatile bool hangs = verb == "hang"; hangs;) continue;
  }
}
