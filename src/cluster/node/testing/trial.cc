#include "cluster/node/testing/trial.h"

#include <spdlog/details/null_mutex.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>
#include <sqlite3.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include "base/check.h"

namespace tine::simulation {
namespace {

using namespace std::chrono_literals;

// It takes no lock, since that would roll the dice, and a traced run would differ.
class TraceSink : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
  void sink_it_(const spdlog::details::log_msg& message) override {
    const Threads& threads = *Threads::instance();
    fmt::print(stderr, "{:8.3f} {:>7} {}\n", threads.world().now() / 1.0s,
               threads.current() != nullptr ? ToString(threads.current()->node) : "", message.payload);
  }
  void flush_() override {}
};

void PrepareProcess(std::uint32_t nodes) {
  spdlog::set_default_logger(std::make_shared<spdlog::logger>("", std::make_shared<TraceSink>()));
  // TINE_TRACE shows the nodes' logs; there is no gain to measure. It is off because a sweep runs thousands of seeds.
  // Turn it on to follow one that failed. See journal/simulator.md.
  const char* trace = std::getenv("TINE_TRACE");
  spdlog::set_level(trace == nullptr ? spdlog::level::off
                    : *trace == '2'  ? spdlog::level::trace
                                     : spdlog::level::debug);
  // All the nodes share SQLite's own locks, and one must not die holding them.
  CHECK(sqlite3_config(SQLITE_CONFIG_SINGLETHREAD) == SQLITE_OK);
  CHECK(sqlite3_config(SQLITE_CONFIG_MEMSTATUS, 0) == SQLITE_OK);
  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  files.rlim_cur = files.rlim_max;
  setrlimit(RLIMIT_NOFILE, &files);
  // For a thread that spins, and so lets no time pass.
  const rlimit cpu_seconds{300 + nodes, 300 + nodes};
  setrlimit(RLIMIT_CPU, &cpu_seconds);
}

}  // namespace

Finding RunTrial(std::uint64_t seed, std::uint32_t nodes, const std::function<void(SimulatedCluster&)>& script,
                 std::optional<std::uint32_t> slots) {
  std::string folder = "/dev/shm/tine-simulation-XXXXXX";
  std::array<int, 2> ends{};
  CHECK(mkdtemp(folder.data()) != nullptr && pipe(ends.data()) == 0);
  const pid_t child = fork();
  CHECK(child >= 0);
  if (child == 0) {
    PrepareProcess(nodes);
    SimulatedCluster cluster(seed, nodes, slots.value_or(1 + seed % 3), folder);
    script(cluster);
    const Bytes finding = Encode(Finding{cluster.breach(), cluster.trace()});
    _exit(write(ends[1], finding.data(), finding.size()) < 0);
  }
  close(ends[1]);
  Bytes finding(PIPE_BUF);
  finding.resize(std::max<ssize_t>(read(ends[0], finding.data(), finding.size()), 0));
  close(ends[0]);
  waitpid(child, nullptr, 0);
  std::filesystem::remove_all(folder);
  return Decode<Finding>(finding, "finding").value_or(Finding{"a node crashed by itself, or spun"});
}

}  // namespace tine::simulation
