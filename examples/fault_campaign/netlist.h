// A gate-level circuit, read from the .bench format. Each flip-flop is cut into an input and an output, as by a scan
// chain, so what is left is combinational.
#pragma once

#include <algorithm>
#include <map>
#include <sstream>
#include <stdexcept>
#include <string>
#include <vector>

// A net, and the gate that drives it.
struct Net {
  enum Function { kInput, kAnd, kOr, kXor };

  std::string name;
  Function function;  // A buffer or an inverter is an AND of one input.
  bool inverts;
  std::vector<int> inputs;
  std::vector<int> readers;  // One for each pin that it drives.
  int outputs = 0;           // How many of the circuit's outputs it drives.

  std::size_t fan_out() const { return readers.size() + outputs; }
};

// Each net comes after its inputs.
using Netlist = std::vector<Net>;

class NetlistReader {
 public:
  explicit NetlistReader(const std::string& text) {
    std::istringstream lines(text);
    for (std::string line; std::getline(lines, line);) ReadLine(line.substr(0, line.find('#')));
  }

  Netlist Build() && {
    for (const auto& [name, driver] : drivers_) Place(name);
    for (const std::string& name : outputs_) ++nets_[Place(name)].outputs;
    return std::move(nets_);
  }

 private:
  static constexpr int kUnplaced = -1, kBeingPlaced = -2;
  struct Driver {
    std::string type;
    std::vector<std::string> inputs;
    int net = kUnplaced;
  };

  // INPUT(a), OUTPUT(z) or z = NAND(a, b).
  void ReadLine(std::string line) {
    std::ranges::replace_if(line, [](char c) { return c == '=' || c == '(' || c == ',' || c == ')'; }, ' ');
    std::istringstream stream(line);
    std::vector<std::string> words;
    for (std::string word; stream >> word;) words.push_back(word);
    if (words.empty()) return;
    if (words.size() == 2 && words[0] == "INPUT") {
      drivers_[words[1]] = {"INPUT"};
    } else if (words.size() == 2 && words[0] == "OUTPUT") {
      outputs_.push_back(words[1]);
    } else if (words.size() == 3 && words[1] == "DFF") {
      drivers_[words[0]] = {"INPUT"};
      outputs_.push_back(words[2]);
    } else if (words.size() >= 3) {
      drivers_[words[0]] = {words[1], {words.begin() + 2, words.end()}};
    } else {
      throw std::invalid_argument("not a line of a netlist: " + line);
    }
  }

  int Place(const std::string& name) {
    static const std::map<std::string, std::pair<Net::Function, bool>> kTypes = {
        {"INPUT", {Net::kInput, false}}, {"BUFF", {Net::kAnd, false}}, {"NOT", {Net::kAnd, true}},
        {"AND", {Net::kAnd, false}},     {"NAND", {Net::kAnd, true}},  {"OR", {Net::kOr, false}},
        {"NOR", {Net::kOr, true}},       {"XOR", {Net::kXor, false}},  {"XNOR", {Net::kXor, true}}};
    if (!drivers_.contains(name)) throw std::invalid_argument("nothing drives " + name);
    Driver& driver = drivers_[name];
    if (driver.net == kBeingPlaced) throw std::invalid_argument("a combinational loop goes through " + name);
    if (driver.net != kUnplaced) return driver.net;
    if (!kTypes.contains(driver.type)) throw std::invalid_argument("unknown gate " + driver.type);

    driver.net = kBeingPlaced;
    Net net = {name, kTypes.at(driver.type).first, kTypes.at(driver.type).second};
    for (const std::string& input : driver.inputs) net.inputs.push_back(Place(input));
    driver.net = nets_.size();
    for (int input : net.inputs) nets_[input].readers.push_back(driver.net);
    nets_.push_back(std::move(net));
    return driver.net;
  }

  std::map<std::string, Driver> drivers_;
  std::vector<std::string> outputs_;
  Netlist nets_;
};
