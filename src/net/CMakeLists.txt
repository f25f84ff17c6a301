find_package(Boost 1.81 REQUIRED)
find_package(OpenSSL 3 REQUIRED)
find_package(spdlog REQUIRED)

tine_library(net
  SOURCES authority.cc base64.cc blocking_stream.cc client_connection.cc credentials.cc frame.cc handshake.cc host_port.cc link.cc
          listener.cc lobby.cc openssl.cc pacer.cc pool.cc resolver.cc revocation.cc rpc.cc socket.cc tls_stream.cc tls_transport.cc
  LINKS tine_base Boost::headers OpenSSL::SSL spdlog::spdlog)
tine_library(net_testing SOURCES testing/memory_network.cc LINKS tine_net)
tine_test(net SOURCES client_connection_test.cc frame_test.cc host_port_test.cc pacer_test.cc rpc_test.cc
                      tls_transport_test.cc
          LINKS tine_net_testing)
