CXX = tine-c++
OUT = .

$(OUT)/hello: hello.cc
	$(CXX) -O2 -g $< -o $@
