#include "cluster/node/testing/transient_process.h"

#include "base/check.h"
#include "base/small_file.h"
#include "cluster/config/data_folder.h"

namespace tine::simulation {

TransientProcess::TransientProcess(Threads& threads, NodeConfig config, Wire::Directory directory,
                                   TransientLink::Call call)
    : threads_(threads),
      config_(std::move(config)),
      wire_(threads, config_.id, std::move(directory)),
      link_(config_.cluster,
            {{ToString(config_.id), 7000}, config_.slots, static_cast<std::int64_t>(threads.world().dice().Roll())},
            std::move(call)) {}

void TransientProcess::Join(schedule::testing::SimulatedNode& scheduler) {
  std::ignore = MakeSyncedFolder(config_.data_dir / kSpillFolder);
  while (!link_.Report(ReportTransient::Purpose::kRegister)) threads_.Sleep(std::chrono::seconds(1));
  CHECK(link_.news().id == config_.id);
  const auto start_engine = [&](const Engine::Options& /*options*/, RunServices& services, Transport* /*transport*/) {
    auto engine = std::make_unique<ModelEngine>(threads_, scheduler, services);
    engine_ = engine.get();
    return engine;
  };
  roles_ = std::make_unique<TransientRoles>(
      config_, TransientRoles::Surroundings{wire_, link_, start_engine, {}, [](const TransientLink::News&) {}});
}

}  // namespace tine::simulation
