// Expands the macros that may assign to a variable or name one, so that the line which uses one is found to do so.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

namespace tine {

class VerilogMacros {
 public:
  void AddDefinitions(std::string_view source);
  // Those of -D and +define+ among Verilator's arguments.
  void AddOptions(std::string_view arguments);
  // Each line keeps its number. A macro that has several definitions becomes all of them, since no `ifdef is decided.
  std::string Expand(std::string_view source) const;

 private:
  struct Definition {
    std::vector<std::string> parameters;
    std::vector<std::string> defaults;  // One for each of those.
    std::vector<std::string> body;      // Its tokens.
    bool is_path = false;
    auto operator<=>(const Definition&) const = default;
    std::string With(const std::vector<std::string>& arguments) const;
  };

  std::string Expand(std::string_view source, int depth, std::size_t& bytes_left) const;

  std::map<std::string, std::set<Definition>, std::less<>> definitions_;
};

}  // namespace tine
