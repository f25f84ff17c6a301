// Eigen's products and factors, and columns that children fill. The numbers are whole, so that the width of the
// processor's vectors changes no sum.
#include <Eigen/Core>
#include <Eigen/LU>
#include <sstream>

#include "stages.h"

int main() {
  Eigen::MatrixXd table(23, 23);
  ForEach(table.cols(),
          [&](size_t column) { table.col(column) = Eigen::VectorXd::LinSpaced(23, column, column + 22.); });

  const auto use = [&](size_t n) {
    Eigen::Matrix3d small;
    small << 6, 1, 1, 4, -2, 5, 2, 8, 7. + n;
    const Eigen::MatrixXd product = table * (table.array() + static_cast<double>(n)).matrix();
    std::ostringstream line;
    line.precision(17);
    line << "determinant " << small.determinant() << " " << product.sum() << " " << product.row(n);
    return line.str();
  };
  UseAtEachStage(use, [&] {
    table.conservativeResize(table.rows() + 1, table.cols() + 1);
    table.rightCols(1).setConstant(2);
    table.bottomRows(1).setConstant(3);
  });
}
