// With a kernel that is hostile. All that it aims at is set up here.

#include "execute/command/command_run.h"

#include <fcntl.h>
#include <fmt/ranges.h>
#include <gmock/gmock.h>
#include <linux/futex.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <fstream>
#include <set>

#include "base/process.h"

namespace tine {
namespace {

using namespace abi::command;
using testing::Each;
using testing::ElementsAre;
using testing::HasSubstr;

// An argument of a host call: a number, or the address of some bytes.
struct Word {
  Word(std::int64_t number = 0) : text(fmt::format("{:x}", static_cast<std::uint64_t>(number))) {}
  Word(const std::string& bytes) : text(fmt::format("x{:02x}00", fmt::join(AsBytes(bytes), ""))) {}
  std::string text;
};
using HostCall = std::array<Word, 7>;

template <class T>
std::string Raw(const T& value) {
  return std::string(AsText(BytesOf(value)));
}

HostCall Sending(Message::Kind kind, const std::string& payload) {
  const std::string whole = Raw(Message{kind, static_cast<std::uint32_t>(payload.size())}) + payload;
  return {SYS_write, kMessagesPipe, whole, std::ssize(whole)};
}

class HostileKernel : public testing::Test, public CommandHost {
 protected:
  static constexpr std::int64_t kPage = 4096, kFreeAddress = 1 << 20;

  Result<CommandOutcome> Run(const std::vector<HostCall>& calls) {
    static const Bytes kernel(std::istreambuf_iterator<char>(std::ifstream(HOSTILE_KERNEL_PATH).rdbuf()), {});
    CommandSpec spec{.kernel = kernel, .images = {*ImageMemory::Make(kPage)}, .folder = "/"};
    for (const HostCall& call : calls) {
      for (const Word& word : call) spec.arguments.push_back(word.text);
    }
    results_.clear();
    return run_.emplace(spec, *this).Run();
  }
  std::string ReasonOf(const std::vector<HostCall>& calls) {
    const Result<CommandOutcome> outcome = Run(calls);
    return outcome ? outcome->reason : "error: " + outcome.error().message;
  }
  static bool HasNoChildren() { return waitpid(-1, nullptr, WNOHANG) < 0; }

  Result<> ReadImage(std::size_t /*image*/, std::uint64_t /*offset*/, MutableByteView bytes) override {
    const std::string index =
        Raw(abi::ImageHeader{.entry_count = 1, .image_bytes = kPage}) + Raw(abi::ImageEntry{.mode = S_IFDIR});
    std::ranges::copy(index, bytes.begin());
    return {};
  }
  std::array<std::uint8_t, 32> DrawEntropy() override { return {}; }
  Result<> AddText(abi::Stream /*stream*/, ByteView text) override {
    std::memcpy(&results_.emplace_back(), text.data(), sizeof(long));
    return {};
  }
  Result<> StartOutput(const std::string& name, std::uint64_t /*size*/) override {
    outputs_.push_back(name);
    return {};
  }
  Result<> AddToOutput(ByteView /*bytes*/) override { return {}; }
  Result<> Observe(const CommandUsage& /*usage*/) override {
    if (stops_) run_->Stop();
    return {};
  }

  std::optional<CommandRun> run_;
  std::vector<long> results_;
  std::vector<std::string> outputs_;
  bool stops_ = false;
};

const HostCall kSleep = {SYS_futex, kKernelAddress + kKernelBytes - 4, FUTEX_WAIT, 0};

TEST_F(HostileKernel, TriesEveryCallAndReachesNoFileSocketOrProcess) {
  const std::filesystem::path folder = testing::TempDir() + fmt::format("hostile-kernel-{}", getpid());
  std::filesystem::create_directory(folder);
  const std::string file = folder / "file", absent = folder / "absent";
  std::ofstream(file) << "kept";
  int sockets[2];
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, sockets), 0);
  const Fd near(sockets[0]), far(sockets[1]), inherited(fcntl(near.get(), F_DUPFD, 100));
  const Process victim = *Process::Start({.arguments = {"/bin/sleep", "1000"}, .die_with_thread = true});

  // These touch only the caller's memory and signals, or take a descriptor, of which it can have no others.
  // The last two are for uprobes. Recent releases of Linux let them past every filter, to fault or fail.
  const std::set<long> harmless = {
      SYS_pread64,     SYS_mprotect,   SYS_munmap, SYS_mremap, SYS_rt_sigaction, SYS_rt_sigprocmask, SYS_rt_sigreturn,
      SYS_sigaltstack, SYS_exit_group, 335,        336};
  constexpr long kX32 = 0x4000'0000;
  for (long number = 0; number < 550; ++number) {
    const HostCall aims[] = {
        {number, file, absent, absent}, {number, victim.pid(), SIGKILL, SIGKILL}, {number, inherited.get(), file, 3}};
    for (const HostCall& call : std::span(aims, number < 470 ? 3 : 0)) {
      const std::string reason = ReasonOf({call});
      if (!harmless.contains(number)) ASSERT_THAT(reason, HasSubstr("tried to reach the host")) << "call " << number;
    }
    if (number % 16 == 0 || number >= 512)
      ASSERT_THAT(ReasonOf({{number + kX32, file}}), HasSubstr("tried to reach the host"));
  }

  char byte = 0;
  EXPECT_EQ(read(far.get(), &byte, 1), -1);
  EXPECT_FALSE(victim.ended());
  EXPECT_EQ(std::filesystem::file_size(file), 4);
  EXPECT_EQ(std::filesystem::remove_all(folder), 2);
  victim.Kill();
  EXPECT_FALSE(victim.AwaitSuccess());
}

TEST_F(HostileKernel, HasNoDescriptorButItsOwn) {
  const Fd inherited(open("/dev/zero", O_RDONLY));
  std::vector<HostCall> calls;
  for (int number = 0; number < 200; ++number) {
    if (number < kMessagesPipe || number > kFirstImageFile)
      calls.push_back({SYS_pread64, number, std::string(1, ' '), 1});
  }
  ASSERT_EQ(ReasonOf(calls), "");
  EXPECT_THAT(results_, testing::AllOf(testing::SizeIs(calls.size()), Each(-EBADF)));
}

TEST_F(HostileKernel, CannotWriteAnImageThatOtherTestsShare) {
  constexpr int kShared = MAP_SHARED | MAP_FIXED | MAP_NORESERVE;
  ASSERT_EQ(ReasonOf({{SYS_mmap, kFreeAddress, kPage, PROT_WRITE, kShared, kFirstImageFile},
                      {SYS_mmap, kFreeAddress, kPage, PROT_READ, kShared, kFirstImageFile},
                      {SYS_mprotect, kFreeAddress, kPage, PROT_WRITE}}),
            "");
  EXPECT_THAT(results_, ElementsAre(-EACCES, kFreeAddress, -EACCES));
  for (const HostCall& call :
       {HostCall{SYS_pwrite64, kFirstImageFile, std::string("x"), 1},
        HostCall{SYS_fallocate, kFirstImageFile, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0, kPage},
        HostCall{SYS_madvise, kFreeAddress, kPage, MADV_REMOVE}}) {
    EXPECT_THAT(ReasonOf({call}), HasSubstr("tried to reach the host"));
  }
}

TEST_F(HostileKernel, FailsOnlyItsTestByAMalformedMessage) {
  using enum Message::Kind;
  const std::string too_long = Raw(Message{kStdout, Message::kMostPayloadBytes + 1});
  const std::vector<HostCall> cases[] = {
      {{SYS_write, kMessagesPipe, too_long, std::ssize(too_long)}},
      {Sending(Message::Kind{99}, "")},
      {Sending(kLoadImage, "short")},
      {Sending(kLoadImage, Raw(LoadImage{.image = 1}))},
      {Sending(kLoadImage, Raw(LoadImage{.offset = 1, .size = ~0UL}))},
      {Sending(kOutput, Raw(Output{}) + "../up")},
      {Sending(kOutput, Raw(Output{}) + "/absolute")},
      {Sending(kOutput, Raw(Output{}))},
      {Sending(kOutput, Raw(Output{.offset = ~0UL, .size = 2}) + "far")},
      {Sending(kOutput, Raw(Output{.size = kMostFileBytes + 1}) + "long")},
      {Sending(kOutput, Raw(Output{}) + "a"), Sending(kOutput, Raw(Output{}) + "a/b")},
      {Sending(kOutput, Raw(Output{}) + "a"), Sending(kOutput, Raw(Output{}) + "a")},
      {Sending(kStorePiece, Raw(kMostFileBytes))},  // This host keeps no long files.
      {Sending(kFetchPiece, Raw(kMostFileBytes))},
      {Sending(kForgetPieces, "short")},
      {Sending(kPaused, "")},
      {Sending(kOwnPages, Raw(Pages{kFreeAddress, kPage}))},  // Nobody has asked for these two.
      {Sending(kExchange, Raw(Space{.id = 1}))},
      {Sending(kEnd, Raw(End{Ending::kExited, 256}) + "why")},
      {Sending(kEnd, Raw(End{Ending::kFailed}))},
      {Sending(kEnd, Raw(End{Ending::kTimedOut}) + "with no timeout")},
      {Sending(kEnd, Raw(End{Ending{9}}) + "why")}};
  for (const std::vector<HostCall>& calls : cases) {
    EXPECT_THAT(ReasonOf(calls), HasSubstr("malformed")) << "case " << &calls - cases;
  }
  EXPECT_THAT(outputs_, ElementsAre());
  EXPECT_EQ(
      ReasonOf({Sending(kOutput, Raw(Output{}) + "a"), Sending(kEnd, Raw(End{Ending::kFailed}) + "two\nlines\x1b")}),
      "two\\x0alines\\x1b");
  EXPECT_THAT(outputs_, ElementsAre("a"));
}

TEST_F(HostileKernel, FailsItsTestByEndingWithoutAWord) {
  EXPECT_THAT(ReasonOf({{SYS_exit_group, 0}}), HasSubstr("crashed"));
  EXPECT_THAT(ReasonOf({{SYS_munmap, kKernelAddress, kKernelBytes}}), HasSubstr("crashed"));
}

TEST_F(HostileKernel, CannotKeepTooManyProcesses) {
  std::vector<HostCall> calls(4 * kMostProcesses + 1, {SYS_clone, CLONE_PARENT | SIGCHLD});
  calls.push_back(kSleep);
  EXPECT_THAT(ReasonOf(calls), HasSubstr("too many processes"));
  EXPECT_TRUE(HasNoChildren());
}

TEST_F(HostileKernel, LeavesNoProcessWhenItIsStopped) {
  stops_ = true;
  const Result<CommandOutcome> outcome = Run({{SYS_clone, CLONE_PARENT | SIGCHLD}, kSleep});
  EXPECT_TRUE(!outcome && outcome.error().kind == ErrorKind::kCancelled);
  EXPECT_TRUE(HasNoChildren());
}

}  // namespace
}  // namespace tine
