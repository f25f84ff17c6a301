CXX = tine-c++
OUT = .

$(OUT)/fault_campaign: fault_campaign.cc $(wildcard *.h) ../flags.h
	$(CXX) $(CXXFLAGS) -O2 -g -Wall $< -o $@
