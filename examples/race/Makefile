CXX = tine-c++
OUT = .

$(OUT)/race: race.cc
	$(CXX) -O2 -g $< -o $@
