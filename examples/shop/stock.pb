
è
stock.protoshop"
	ProductId
id (	Rid"2

StockLevel
id (	Rid
units (Runits2\
Stock(
Get.shop.ProductId.shop.StockLevel)
Set.shop.StockLevel.shop.StockLevelB
io.tailblame.shop.estatePbproto3