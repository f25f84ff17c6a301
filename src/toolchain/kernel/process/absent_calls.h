// The calls that give ENOSYS. Any other that the kernel lacks fails the test by name. docs/kernel.md has this table,
// and tests/linux_commands/test_calls.py checks that against the kernel's own answers.
#pragma once

#include <sys/syscall.h>
#include <algorithm>
#include <cstdint>

namespace tine::kernel {

// Whether some build of Linux 6.1 gives ENOSYS for it, so that programs must have another way.
constexpr bool MayBeAbsent(std::uint64_t number) {
  // clang-format off
  constexpr std::uint64_t kConfigured[] = {
      /* AIO */ SYS_io_setup,
      /* ADVISE_SYSCALLS */ SYS_process_madvise,
      /* BPF_SYSCALL */ SYS_bpf,
      /* CROSS_MEMORY_ATTACH */ SYS_process_vm_readv, SYS_process_vm_writev,
      /* FANOTIFY */ SYS_fanotify_init,
      /* FHANDLE */ SYS_name_to_handle_at,
      /* INOTIFY_USER */ SYS_inotify_init, SYS_inotify_init1,
      /* IO_URING */ SYS_io_uring_setup, SYS_io_uring_enter, SYS_io_uring_register,
      /* KCMP */ SYS_kcmp,
      /* KEYS */ SYS_keyctl,
      /* MEMBARRIER */ SYS_membarrier,
      /* NUMA */ SYS_get_mempolicy, SYS_set_mempolicy, SYS_set_mempolicy_home_node, SYS_mbind, SYS_migrate_pages,
                 SYS_move_pages,
      /* PERF_EVENTS */ SYS_perf_event_open,
      /* QUOTACTL */ SYS_quotactl_fd,
      /* RSEQ */ SYS_rseq,
      /* SECRETMEM */ SYS_memfd_secret,
      /* SECURITY_LANDLOCK */ SYS_landlock_create_ruleset, SYS_landlock_add_rule, SYS_landlock_restrict_self,
      /* USERFAULTFD */ SYS_userfaultfd,
      /* X86_INTEL_MEMORY_PROTECTION_KEYS */ SYS_pkey_alloc, SYS_pkey_mprotect};
  // clang-format on
  const bool has_no_call =
      (number > SYS_rseq && number < SYS_pidfd_send_signal) || number > SYS_set_mempolicy_home_node;
  return has_no_call || std::ranges::count(kConfigured, number) > 0;
}

}  // namespace tine::kernel
