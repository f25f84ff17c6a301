# What `make install` and `make deb` ship. Tine finds its files relative to its executables, so any prefix will do.

foreach(shell bash zsh)
  add_custom_command(OUTPUT completion.${shell} COMMAND tine completion ${shell} > completion.${shell} DEPENDS tine)
endforeach()
add_custom_target(completions ALL DEPENDS completion.bash completion.zsh)

# It is copied into a bundle by make-bundle, and is not installed. It has no library and nothing to relocate.
add_executable(launcher launcher.cc)
target_compile_options(launcher PRIVATE -O2 -g0 -fPIE -fno-builtin -fno-exceptions -fno-stack-protector -Wall -Wextra -Werror)
target_link_options(launcher PRIVATE -fuse-ld=lld -static-pie -nostdlib -s)

add_custom_target(product DEPENDS tine tine-cxx completions probe empty_bench tine_kernel launcher)
configure_file(tine-slurm ${PROJECT_BINARY_DIR}/bin/tine-slurm COPYONLY)

install(TARGETS tine tine-cxx DESTINATION bin)
install(PROGRAMS ${PROJECT_BINARY_DIR}/bin/tine-cc tine-slurm DESTINATION bin)
install(DIRECTORY ${PROJECT_BINARY_DIR}/lib/tine DESTINATION lib USE_SOURCE_PERMISSIONS)
install(DIRECTORY ../include/tine DESTINATION include)

install(FILES tine-node@.service DESTINATION lib/systemd/system)
install(FILES sysusers.conf DESTINATION lib/sysusers.d RENAME tine.conf)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/completion.bash DESTINATION share/bash-completion/completions RENAME tine)
# Debian's zsh looks in the first of these under /usr, and in the second under /usr/local.
foreach(folder vendor-completions site-functions)
  install(FILES ${CMAKE_CURRENT_BINARY_DIR}/completion.zsh DESTINATION share/zsh/${folder} RENAME _tine)
endforeach()

include(manual.cmake)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "Tine's maintainers")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "cluster runtime on which parallel C++ programs give bit-identical results")
set(CPACK_PACKAGE_DESCRIPTION
    "The tine command, its compiler driver and runtime, a systemd unit for a node,\nand a script that starts nodes in a Slurm allocation.")
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "clang-19, lld-19, llvm-19, libclang-rt-19-dev, libstdc++-12-dev, etcd-server, etcd-client, gdb")
set(CPACK_DEBIAN_PACKAGE_RECOMMENDS "make, verilator, z3")
set(CPACK_DEBIAN_PACKAGE_SUGGESTS "cmake, python3, slurm-client")
file(GLOB CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA debian/*)
include(CPack)
