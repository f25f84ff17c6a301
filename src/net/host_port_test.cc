#include "net/host_port.h"

#include <gtest/gtest.h>

namespace tine {
namespace {

TEST(HostPort, ReadsWhatItWrites) {
  for (const char* text : {"farm-07.example.com:7420", "10.0.0.1:1", "[fe80::1]:65535"}) {
    EXPECT_EQ(HostPort::Parse(text)->ToString(), text);
  }
}

TEST(HostPort, TakesTheDefaultPortOnlyIfNoneIsGiven) {
  EXPECT_EQ(*HostPort::Parse("a", 7), (HostPort{"a", 7}));
  EXPECT_EQ(*HostPort::Parse("[::1]", 7), (HostPort{"::1", 7}));
  EXPECT_EQ(*HostPort::Parse("a:8", 7), (HostPort{"a", 8}));
  EXPECT_FALSE(HostPort::Parse("a"));
}

TEST(HostPort, RejectsWhatIsNotOne) {
  for (const char* text : {"", ":1", "a:", "a:0", "a:65536", "a:1x", "::1", "[]:1", "a b:1", "a,DNS:b:1", "a\":1"}) {
    EXPECT_FALSE(HostPort::Parse(text, 7)) << text;
  }
}

}  // namespace
}  // namespace tine
